package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"restripe/internal/base/release"
	"restripe/internal/base/statefile"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/protection"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

// refusalTimeout bounds a metadata server's report of a refused node to the root.
const refusalTimeout = 10 * time.Second

// storedLevels is what a node's directory says about the formats in it.
type storedLevels struct {
	release.Levels
	// precedesLevels is true for the directory of a release without format levels.
	precedesLevels bool
}

// readStoredLevels takes no lock and writes nothing. It leaves most errors to the start, which reads the files again.
func readStoredLevels(directory nodeDirectory) (storedLevels, error) {
	record, err := protectionFormat.Load(directory.fileSystem, directory.path)
	if errors.Is(err, statefile.ErrUnknownFormat) {
		return storedLevels{}, err
	}
	_, rootFileErr := directory.readFile(rootFileName)
	return storedLevels{Levels: record.Levels, precedesLevels: record.Levels.Active == 0 && rootFileErr == nil}, nil
}

// releaseChecker keeps a binary away from a cluster or directory whose format level it does not support.
type releaseChecker struct {
	client   *rpc.Client
	seeds    []string
	nodeName string
}

func newReleaseChecker(client *rpc.Client, settings config.Server) releaseChecker {
	isSelf := func(address string) bool { return address == settings.Address }
	seeds := slices.DeleteFunc(liveness.RankSeeds(settings.Address, settings.Seeds), isSelf)
	return releaseChecker{client: client, seeds: seeds, nodeName: settings.Name}
}

// checkLevels also tells a seed this binary's release, so that `status` shows a refusal.
func (checker releaseChecker) checkLevels(ctx context.Context, stored storedLevels) error {
	greeting := rpc.Greeting{NodeName: checker.nodeName, Release: release.GetInfo()}
	levels, err := mapclient.FetchLevels(ctx, checker.client, checker.seeds, greeting)
	if err == nil || !stored.precedesLevels {
		err = checker.client.GetCredentials().AdvanceLevels(levels.Merge(stored.Levels))
	}
	if err != nil {
		return fmt.Errorf("node %s cannot join: %w", checker.nodeName, err)
	}
	return nil
}

// checkStart must precede every write to directory.
func (checker releaseChecker) checkStart(ctx context.Context, directory nodeDirectory) error {
	readLevels := func() (storedLevels, error) { return readStoredLevels(directory) }
	stored, err := runWithDiskTimeout(ctx, directory.path, readLevels, func(storedLevels) {})
	if err != nil {
		return err
	}
	return checker.checkLevels(ctx, stored)
}

// watchLevels stops a node that no seed could warn at its start, or that a finalization has overtaken.
func (checker releaseChecker) watchLevels(ctx context.Context) error {
	return mapclient.WatchRelease(ctx, checker.client.GetCredentials(), func(ctx context.Context) error {
		return checker.checkLevels(ctx, storedLevels{})
	})
}

// reportRefusal handles the greetings of a metadata server.
func (node *agent) reportRefusal(ctx context.Context, caller *rpc.Caller, greeting rpc.Greeting) {
	refusalErr := greeting.Release.CheckLevels(node.cluster.RPC.GetCredentials().GetLevels())
	isNode := slices.ContainsFunc(caller.Roles, isServerRole) && config.ValidateName("name", greeting.NodeName) == nil
	if refusalErr == nil || !isNode {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, refusalTimeout)
	defer cancel()
	refusal := protection.Refusal{NodeName: greeting.NodeName, Release: greeting.Release}
	if _, err := protection.RecordRefusal.Call(ctx, node.cluster.Router, metadata.RootTablet, refusal); err != nil {
		slog.Warn("failed to record a refused node", "node", greeting.NodeName, "reason", refusalErr, "error", err)
	}
}
