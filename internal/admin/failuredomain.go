package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/protection"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// GetFailureDomain returns the kind of domain whose loss all data must survive.
func (client *configClient) GetFailureDomain(ctx context.Context) (placement.Domain, error) {
	clusterMap, err := client.cluster.SyncMap(ctx)
	if err != nil {
		return 0, err
	}
	return clusterMap.FailureDomain, nil
}

// SetFailureDomain returns once a restore would keep domain.
func (client *configClient) SetFailureDomain(ctx context.Context, domain placement.Domain) error {
	if _, err := callRoot(ctx, client.Conn, protection.SetFailureDomain, domain); err != nil {
		return err
	}
	return client.waitForProtectionRecords(ctx, nil)
}

// waitForProtectionRecords waits until a majority of the storage nodes, and those of requiredIDs that are up, store the
// current cluster.ProtectionRecord. A restore reads a majority too.
func (client *Conn) waitForProtectionRecords(ctx context.Context, requiredIDs []topology.NodeID) error {
	return client.waitUntil(ctx, func() (string, error) {
		pendingIDs, err := callRoot(ctx, client, protection.ListPendingNodes, metadata.Empty{})
		if err != nil || len(pendingIDs) == 0 {
			return "", err
		}
		clusterMap, err := client.cluster.SyncMap(ctx)
		if err != nil {
			return "", err
		}
		return describePendingRecords(clusterMap, pendingIDs, requiredIDs), nil
	})
}

func describePendingRecords(clusterMap *cluster.Map, pendingIDs, requiredIDs []topology.NodeID) string {
	isCounted := func(node cluster.Node) bool { return node.HasRole(config.RoleStorage) && !node.State.NeedsRebuild() }
	pendingCount := 0
	for _, id := range pendingIDs {
		node := clusterMap.Nodes[id]
		if node.State == cluster.NodeUp && slices.Contains(requiredIDs, id) {
			return fmt.Sprintf("node %s has yet to store its rack and cohort", node.Name)
		}
		if isCounted(node) {
			pendingCount++
		}
	}
	if nodeCount := len(clusterMap.ListNodes(isCounted)); pendingCount > 0 && 2*pendingCount >= nodeCount {
		return fmt.Sprintf("only %d of %d storage nodes have stored the failure domain, so a restore could revert it",
			nodeCount-pendingCount, nodeCount)
	}
	return ""
}

// ListFailureDomainWarnings returns the warnings of Status about the failure domain, for the latest map of the client.
func (client *statusClient) ListFailureDomainWarnings() []string {
	return listFailureDomainWarnings(client.cluster.GetMap())
}

// addFailureDomain counts data that awaits the conversion to a fitted profile as a problem.
func (status *Status) addFailureDomain(clusterMap *cluster.Map) {
	status.FailureDomain = clusterMap.FailureDomain.String()
	status.Warnings = append(status.Warnings, listFailureDomainWarnings(clusterMap)...)
	if len(clusterMap.ListFittedProfiles()) == 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(status.LogicalBytesByProfile)) {
		profile, err := erasure.ParseProfile(name)
		byteCount := status.LogicalBytesByProfile[name]
		if err == nil && byteCount > 0 && clusterMap.FitProfile(profile) != profile {
			status.addProblem("%d bytes at %s await the conversion to %s, which survives the loss of a %s",
				byteCount, profile, clusterMap.FitProfile(profile), clusterMap.FailureDomain)
		}
	}
}

func listFailureDomainWarnings(clusterMap *cluster.Map) (warnings []string) {
	domain := clusterMap.FailureDomain
	for _, cohort := range slices.Sorted(maps.Keys(clusterMap.CountCohortNodes())) {
		if err := checkProfileFits(clusterMap, cohort, clusterMap.GetPolicy(cohort).Profile); err != nil {
			warnings = append(warnings, err.Error())
		}
	}
	if clusterMap.DeclinedDomain > domain && !clusterMap.Wave.IsActive() {
		warnings = append(warnings, fmt.Sprintf("the failure domain has been lowered to %s, although every policy could "+
			"survive the loss of a %s: `restripe settings --failure-domain %[2]s` raises it", domain, clusterMap.DeclinedDomain))
	}
	if clusterMap.IsPausedByUpgrade {
		warnings = append(warnings, fmt.Sprintf("the upgrade has set the failure domain to %s and paused conversions, "+
			"which could remove a larger tolerance of some volumes: accept that with `restripe convert resume`, "+
			"or convert all cohorts to a narrower profile", domain))
	}
	return warnings
}

// checkProfileFits fails if the permanent nodes cannot place profile, the policy of cohort, under the failure domain.
func checkProfileFits(clusterMap *cluster.Map, cohort string, profile erasure.Profile) error {
	if clusterMap.CanPlaceProfile(profile) {
		return nil
	}
	consequence := "and so would no narrower profile"
	if fitted := clusterMap.FitProfile(profile); fitted != profile {
		consequence = "so its volumes get " + fitted.String()
	}
	return errkind.Conflict.Errorf("too few %ss: the policy %s of cohort %s would not survive the loss of a %[1]s, %[4]s: "+
		"add %[1]ss, or lower `restripe settings --failure-domain`", clusterMap.FailureDomain, profile, cohort, consequence)
}

// checkWaveFits fails if the target of one of cohorts in wave is wider than the fitted profile.
func (client *waveClient) checkWaveFits(ctx context.Context, wave cluster.Wave, cohorts []string) error {
	clusterMap, err := client.cluster.SyncMap(ctx)
	if err != nil {
		return err
	}
	for _, cohort := range slices.Sorted(slices.Values(cohorts)) {
		if err := checkProfileFits(clusterMap, cohort, wave.Targets[cohort]); err != nil {
			return err
		}
	}
	return nil
}

// listNarrowedProfiles returns each fitted profile that differs from its cohort's policy.
func (client *nodeClient) listNarrowedProfiles(ctx context.Context) (map[string]erasure.Profile, error) {
	current, err := client.cluster.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	return current.ListFittedProfiles(), nil
}
