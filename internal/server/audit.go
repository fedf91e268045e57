package server

import (
	"slices"

	"restripe/internal/cluster/audit"
	"restripe/internal/config"
	"restripe/internal/rpc"
)

var auditModeByTabletMethod = indexAuditModes()

func indexAuditModes() map[string]audit.Mode {
	modes := map[string]audit.Mode{}
	for mode, groups := range tabletMethodTable {
		for method := range indexRolesByMethod(groups...) {
			modes[method] = mode
		}
	}
	return modes
}

// getAuditMode records only the calls of administrators.
func getAuditMode(method string, caller *rpc.Caller) audit.Mode {
	if !slices.ContainsFunc(caller.Roles, isAdminRole) {
		return audit.RecordNever
	}
	return auditModeByTabletMethod[method]
}

func isServerRole(role config.Role) bool {
	return role == config.RoleStorage || role == config.RoleGateway || role == config.RoleMetadata
}

func isAdminRole(role config.Role) bool { return !isServerRole(role) }
