package certadmin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/describe"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/cluster/audit"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

const rotationConcurrency = 64

// RotationStep is one of the steps that replace the authority. Each rewrites the credentials files in its directory,
// once every node that is up runs with the files of the step before. So any two nodes always accept each other.
type RotationStep string

// The steps, in order.
const (
	// TrustStep adds a new authority to the trusted ones.
	TrustStep RotationStep = "trust"
	// ReissueStep replaces each key and certificate by one of the new authority.
	ReissueStep RotationStep = "reissue"
	// DistrustStep removes the former authority.
	DistrustStep RotationStep = "distrust"
	// CheckStep changes nothing. It waits until the nodes run with the files of the latest step.
	CheckStep RotationStep = "check"
)

// RotationReport describes a finished step.
type RotationReport struct {
	Step      RotationStep `json:"step"`
	Directory string       `json:"directory"`
	FileCount int          `json:"file_count"`
	// DownNodes have not been checked. They need their current file before they start.
	DownNodes []string `json:"down_nodes"`
}

// RotateAuthority runs one step on the directory of the authority. A step can be repeated.
func (client *Client) RotateAuthority(
	ctx context.Context, directory string, step RotationStep,
) (*RotationReport, error) {
	issuer, directory, err := client.loadIssuer(directory)
	if err != nil {
		return nil, err
	}
	isReady, changeAuthorities, err := planRotationStep(issuer, step)
	if err != nil {
		return nil, err
	}
	report := &RotationReport{Step: step, Directory: directory}
	report.DownNodes, err = client.waitForCredentials(ctx, isReady)
	if err != nil || step == CheckStep {
		return report, err
	}
	files, err := issuer.ListFiles()
	if err != nil {
		return nil, err
	}
	// A revoked file must not become valid again.
	revoked := client.Cluster.GetMap().RevokedSerials.ListSerials()
	maps.DeleteFunc(files, func(_ string, credentials *rpc.Credentials) bool {
		return credentials.IsAmong(revoked)
	})
	if err := requireFilesOfNodes(client.Cluster.GetMap(), files, directory); err != nil {
		return nil, err
	}
	if _, err := adminconn.CallRoot(ctx, client.Conn, audit.RecordRotation, string(step)); err != nil {
		return nil, err
	}
	if err := changeAuthorities(); err != nil {
		return nil, err
	}
	for path, credentials := range files {
		if err := issuer.UpdateFile(path, credentials); err != nil {
			return nil, fmt.Errorf("%w; repeat the step", err)
		}
		if step != ReissueStep {
			continue
		}
		if _, err := client.registerFile(ctx, path); err != nil {
			return nil, fmt.Errorf("register %s: %w; repeat the step", path, err)
		}
	}
	report.FileCount = len(files)
	return report, nil
}

// planRotationStep returns the condition on every node that is up, and the change that it permits.
func planRotationStep(issuer *config.Issuer, step RotationStep) (func(rpc.Description) bool, func() error, error) {
	current, next := issuer.GetCurrentName(), issuer.GetNextName()
	trustsNext := func(node rpc.Description) bool { return slices.Contains(node.Authorities, next) }
	trustsCurrent := func(node rpc.Description) bool { return slices.Contains(node.Authorities, current) }
	hasCurrent := func(node rpc.Description) bool { return node.Issuer == current }
	trustsOnlyCurrent := func(node rpc.Description) bool { return slices.Equal(node.Authorities, []string{current}) }
	switch {
	case step == TrustStep && issuer.HasPredecessor():
		return nil, nil, errkind.Conflict.Errorf("a rotation is unfinished: its last step is %s", DistrustStep)
	case step == TrustStep:
		return hasCurrent, issuer.AddSuccessor, nil
	case step == ReissueStep && next != "":
		return trustsNext, issuer.PromoteSuccessor, nil
	case step == ReissueStep && issuer.HasPredecessor():
		return trustsCurrent, func() error { return nil }, nil
	case step == ReissueStep:
		return nil, nil, errkind.Conflict.Errorf("no rotation has begun: its first step is %s", TrustStep)
	case step == DistrustStep && next != "":
		return nil, nil, errkind.Conflict.Errorf("the next step of the rotation is %s", ReissueStep)
	case step == DistrustStep:
		return hasCurrent, issuer.RemovePredecessor, nil
	case step != CheckStep:
		return nil, nil, errkind.Invalid.Errorf("step %q is not one of trust, reissue, distrust and check", step)
	case next != "":
		return trustsNext, nil, nil
	case issuer.HasPredecessor():
		return hasCurrent, nil, nil
	}
	return trustsOnlyCurrent, nil, nil
}

// requireFilesOfNodes refuses a directory with which a node that is up could not follow the rotation.
func requireFilesOfNodes(clusterMap *cluster.Map, files map[string]*rpc.Credentials, directory string) error {
	isKnown := map[string]bool{}
	for _, credentials := range files {
		isKnown[credentials.Describe().Name] = true
		isKnown[string(credentials.GetSerial())] = true
	}
	for _, node := range clusterMap.Nodes {
		if node.State == cluster.NodeUp && !isKnown[node.Name] && !isKnown[string(node.CertificateSerial)] {
			return errkind.NotFound.Errorf("%s lacks the credentials of node %s: copy them there", directory, node.Name)
		}
	}
	return nil
}

// waitForCredentials returns the names of the nodes that are down, once isReady holds for all that are up.
func (client *Client) waitForCredentials(
	ctx context.Context, isReady func(rpc.Description) bool,
) (downNames []string, err error) {
	// readyIncarnations holds the cluster.NodeInfo.Incarnation of each process that needs no further call.
	var readyIncarnations sync.Map
	err = client.WaitUntil(ctx, func() (string, error) {
		clusterMap, err := client.Cluster.SyncMap(ctx)
		if err != nil {
			return "", err
		}
		var calls errgroup.Group
		calls.SetLimit(rotationConcurrency)
		for _, node := range clusterMap.Nodes {
			if _, wasReady := readyIncarnations.Load(node.Incarnation); wasReady || node.State != cluster.NodeUp {
				continue
			}
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, adminconn.ProbeTimeout)
				defer cancel()
				peer := node.GetPeer()
				description, err := membership.DescribeCredentials.Call(ctx, client.Cluster.RPC, peer, metadata.Empty{})
				if err == nil && isReady(description) {
					readyIncarnations.Store(node.Incarnation, nil)
				}
				return nil
			})
		}
		_ = calls.Wait()
		var pendingNames []string
		downNames = []string{}
		isMember := func(node cluster.Node) bool { return node.State != cluster.NodeReplaced }
		for _, node := range clusterMap.ListNodes(isMember) {
			if node.State != cluster.NodeUp {
				downNames = append(downNames, node.Name)
			} else if _, isReady := readyIncarnations.Load(node.Incarnation); !isReady {
				pendingNames = append(pendingNames, node.Name)
			}
		}
		if len(pendingNames) == 0 {
			return "", nil
		}
		return "copy the latest credentials files to these nodes: " + describe.JoinNames(pendingNames), nil
	})
	return downNames, err
}
