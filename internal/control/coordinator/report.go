package coordinator

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/controller"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

const membershipConcurrency = 64

// Methods of the root tablet that describe the cluster. Their request is the maxAge of monitor.checkNodes.
const (
	// CheckNodes probes all nodes now, and returns those that the map lists as up but that did not answer.
	CheckNodes tablet.Method[time.Duration, []topology.NodeID] = "coordinator.CheckNodes"
	// GetReport also asks all tablets. Unlike a new client, the coordinator knows their leaders and has connections to them.
	GetReport tablet.Method[time.Duration, Report] = "coordinator.GetReport"
)

// PreviewWave returns the progress that a wave would have at its start, and changes nothing. Its Measured.Scrub is an estimate. It runs on the root
// for the same reason as GetReport.
const PreviewWave tablet.Method[cluster.WaveRequest, WaveProgress] = "coordinator.PreviewWave"

// Report is the state of the nodes and tablets.
type Report struct {
	// MapVersion is that of the map under which the tablets answered.
	MapVersion  uint64
	SilentNodes []topology.NodeID
	Summary     controller.Summary
	// Memberships are in the order of the tablet IDs, and lack the tablets that are not ready.
	Memberships []controller.Membership
	// SweepFailures holds the error of each node whose latest sweep has failed.
	SweepFailures map[topology.NodeID]string
	// ClockSkews holds how far each wall clock is ahead of the cluster time, unless the difference is within clock.MaxSkew.
	ClockSkews map[topology.NodeID]time.Duration
	// CertificateFailures holds each ProbeReply.CertificateFailure that is not empty.
	CertificateFailures map[topology.NodeID]string
}

func (c *coordinator) getReport(ctx context.Context, maxAge time.Duration) (report Report, err error) {
	if report.SilentNodes, err = c.checkNodes(ctx, maxAge); err != nil {
		return report, err
	}
	clusterMap, err := c.viewMap(ctx, c.leader)
	if err != nil {
		return report, err
	}
	if _, err := c.cluster.SyncMapToVersion(ctx, clusterMap.Version); err != nil {
		return report, err
	}
	ids := append([]tablet.ID{metadata.RootTablet}, clusterMap.ListObjectTablets()...)
	report.MapVersion, report.Memberships, report.SweepFailures = clusterMap.Version, make([]controller.Membership, len(ids)), c.sweeper.listFailures(clusterMap)
	report.ClockSkews = c.listClockSkews()
	report.CertificateFailures = c.listCertificateFailures()
	var calls errgroup.Group
	calls.SetLimit(membershipConcurrency)
	calls.Go(func() (err error) {
		report.Summary, err = controller.CollectSummaries(ctx, c.cluster, clusterMap, nil)
		return err
	})
	for index, id := range ids {
		calls.Go(func() (err error) {
			report.Memberships[index], err = controller.GetMembership.Call(ctx, c.cluster.Router, id, metadata.Empty{})
			return err
		})
	}
	err = calls.Wait()
	c.markRecoveringMembers(report.Memberships)
	return report, err
}

func (c *coordinator) previewWave(ctx context.Context, request cluster.WaveRequest) (WaveProgress, error) {
	clusterMap, err := c.cluster.SyncMap(ctx)
	if err != nil {
		return WaveProgress{}, err
	}
	now, err := c.leader.GetClock().WaitForTime(ctx)
	if err != nil {
		return WaveProgress{}, err
	}
	preview, err := clusterMap.PlanWave(request, now)
	if err != nil {
		return WaveProgress{}, err
	}
	summary, err := controller.CollectSummaries(ctx, c.cluster, clusterMap, &preview)
	return WaveProgress{
		Wave: preview.Wave, Remaining: summary.Remaining, Backlog: summary.Conversion, ForcedMoveBytes: summary.ForcedMoveBytes,
		Measured:   ClassTraffic{Scrub: metadata.Traffic{DiskReadBytes: summary.ForcedScrubBytes}},
		Shortfalls: summary.SpaceDemands.ListShortfalls(c.probeFreeSpace(ctx, clusterMap)),
	}, err
}

// probeFreeSpace describes the storage nodes that are not gone. The map lags and omits small changes of free space, so
// it serves only for the nodes that do not answer.
func (c *coordinator) probeFreeSpace(ctx context.Context, clusterMap *cluster.Map) (infos []cluster.NodeInfo) {
	replies := c.collectCounters(ctx, clusterMap)
	for _, node := range clusterMap.ListNodes(func(node cluster.Node) bool { return node.HasRole(config.RoleStorage) && !node.State.IsGone() }) {
		if reply, hasReplied := replies[node.ID]; hasReplied {
			node.NodeInfo = reply.Info
		}
		infos = append(infos, node.NodeInfo)
	}
	return infos
}

func (m *monitor) listCertificateFailures() map[topology.NodeID]string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	failures := map[topology.NodeID]string{}
	for id, seen := range m.observations {
		if seen.reply != nil && !seen.isDown && seen.reply.CertificateFailure != "" {
			failures[id] = seen.reply.CertificateFailure
		}
	}
	return failures
}
