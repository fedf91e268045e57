package server

import (
	"slices"

	"restripe/internal/cluster/audit"
	"restripe/internal/config"
	"restripe/internal/rpc"
)

// readOnlyAdminMethods get an event only if they commit a change in the root after all.
var readOnlyAdminMethods = []string{
	"access.GetCustomer", "access.GetRing", "access.ListKeys", "audit.ListEvents", "controller.CheckForeignDamage",
	"controller.ListDamagedObjects", "coordinator.ListPendingProtectionNodes", "metadata.FindRunningBatch",
	"metadata.GetBucketNames", "credentials.List", "usage.GetActivity", "usage.GetStorage", "upgrade.ListRefusals",
}

// stepMethods are repeated many times by a command that has one event of its own.
var stepMethods = []string{
	"audit.AppendEvent", "controller.FlushOutbox", "metadata.RestoreRecords", "metadata.UpdateSuspension",
}

// getAuditMode records every method that only administrators may call, unless one of the lists above has it. Of the
// methods that they share with servers, it records those that change the root.
func getAuditMode(method string, caller *rpc.Caller) audit.Mode {
	switch {
	case !slices.ContainsFunc(caller.Roles, isAdminRole) || slices.Contains(stepMethods, method):
		return audit.RecordNever
	case slices.Contains(readOnlyAdminMethods, method) ||
		slices.ContainsFunc(rolesByTabletMethod[method], isServerRole):
		return audit.RecordRootChanges
	}
	return audit.RecordAlways
}

func isServerRole(role config.Role) bool {
	return role == config.RoleStorage || role == config.RoleGateway || role == config.RoleMetadata
}

func isAdminRole(role config.Role) bool { return !isServerRole(role) }
