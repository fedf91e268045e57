// Package coordinator is the work of the root tablet's leader: it keeps the cluster map, detects node
// failures, creates tablets and tracks waves. It is off the data path and decides nothing about volumes.
package coordinator

import (
	"context"
	"errors"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/cluster"
	"restripe/internal/errkind"
	"restripe/internal/metadata"
	"restripe/internal/table"
	"restripe/internal/tablet"
)

// Tables of the root tablet, with their keys. Package metadata defines the bucket table.
const (
	// versionTable's single record is rewritten with each change to the map. Its version is the map's.
	versionTable  table.Table[metadata.Empty] = 'V'
	configTable   table.Table[cluster.Config] = 'C' // single record
	nodeTable     table.Table[cluster.Node]   = 'N' // node ID
	tabletTable   table.Table[cluster.Tablet] = 'T' // tablet ID
	progressTable table.Table[progressRecord] = 'W' // single record
)

const (
	mapLockKey          = "map"
	tabletCheckInterval = 200 * time.Millisecond
	bootstrapTimeout    = 10 * time.Second
)

// ErrNotInitialized means that the root tablet exists but holds no configuration yet.
const ErrNotInitialized errkind.Kind = "cluster not initialized"

// Service runs the coordinator while this process leads the root tablet.
type Service struct {
	cluster  *cluster.Client
	registry cluster.Registry[monitor]
	cached   atomic.Pointer[snapshot]
}

// NewService returns a service that reaches nodes and tablets through client.
func NewService(client *cluster.Client) *Service { return &Service{cluster: client} }

// RegisterHandlers makes host serve the methods of the root tablet.
func (service *Service) RegisterHandlers(host *tablet.Host) {
	metadata.HandleView(host, cluster.GetDelta, service.getDelta)
	metadata.HandleView(host, GetWaveProgress, service.getWaveProgress)
	handleMapUpdate(service, host, cluster.PublishTablet, publishTablet)
	handleMapUpdate(service, host, UpdateSettings, updateSettings)
	handleMapUpdate(service, host, SetWaveState, setWaveState)
	handleMapUpdate(service, host, RequestWork, requestWork)
	Initialize.Handle(host, initializeCluster)
	StartWave.Handle(host, service.startWave)
	cluster.HandleWithState(&service.registry, host, RegisterNode, (*monitor).registerNode)
	cluster.HandleWithState(&service.registry, host, CheckNodes, (*monitor).checkNodes)
}

// RunLeader does the work of the root tablet's leader until ctx ends.
func (service *Service) RunLeader(ctx context.Context, leader *tablet.Leader) {
	nodeMonitor := newMonitor(ctx, service, leader)
	defer service.registry.Register(leader, nodeMonitor)()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	runTask := func(description string, interval time.Duration, task func(context.Context, *tablet.Leader, *cluster.Map) error) {
		tasks.Go(func() {
			cluster.RunPeriodically(ctx, description, interval, func(ctx context.Context) error {
				clusterMap, err := service.viewMap(ctx, leader)
				if errors.Is(err, ErrNotInitialized) {
					return nil
				} else if err != nil {
					return err
				}
				return task(ctx, leader, clusterMap)
			})
		})
	}
	runTask("monitor nodes", probeInterval, nodeMonitor.runRound)
	runTask("create tablets", tabletCheckInterval, service.createTablets)
	runTask("track the wave", waveCheckInterval, service.trackWave)
}

// snapshot is the map with the version of each of its records.
type snapshot struct {
	*cluster.Map
	configVersion uint64
	nodes         []table.Row[cluster.Node]
	tablets       []table.Row[cluster.Tablet]
}

// loadSnapshot decodes the records only if the map has changed since the last call.
func (service *Service) loadSnapshot(reader tablet.Reader) (*snapshot, error) {
	version, err := versionTable.GetVersion(reader, nil)
	if err != nil {
		return nil, err
	}
	if version == 0 {
		return nil, ErrNotInitialized.Errorf("the cluster has not been initialized")
	}
	if cached := service.cached.Load(); cached != nil && cached.Version == version {
		return cached, nil
	}
	configs, configErr := configTable.List(reader, table.Span{}, 1)
	nodes, nodeErr := nodeTable.List(reader, table.Span{}, math.MaxInt)
	tablets, tabletErr := tabletTable.List(reader, table.Span{}, math.MaxInt)
	if err := errors.Join(configErr, nodeErr, tabletErr); err != nil {
		return nil, err
	}
	loaded := &snapshot{&cluster.Map{Version: version, Config: configs[0].Record}, configs[0].Version, nodes, tablets}
	loaded.Map = loaded.ApplyDelta(loaded.getDelta(0))
	service.cached.Store(loaded)
	return loaded, nil
}

func (loaded *snapshot) getDelta(since uint64) cluster.Delta {
	delta := cluster.Delta{Version: loaded.Version}
	if since >= loaded.Version {
		return delta
	}
	if loaded.configVersion > since {
		delta.Config = &loaded.Config
	}
	delta.Nodes, delta.Tablets = listNewerRecords(loaded.nodes, since), listNewerRecords(loaded.tablets, since)
	return delta
}

func listNewerRecords[Record any](rows []table.Row[Record], since uint64) (records []Record) {
	for _, row := range rows {
		if row.Version > since {
			records = append(records, row.Record)
		}
	}
	return records
}

func (service *Service) getDelta(reader tablet.Reader, since uint64) (cluster.Delta, error) {
	loaded, err := service.loadSnapshot(reader)
	if err != nil {
		return cluster.Delta{}, err
	}
	return loaded.getDelta(since), nil
}

func (service *Service) viewMap(ctx context.Context, leader *tablet.Leader) (*cluster.Map, error) {
	loaded, err := tablet.View(ctx, leader, service.loadSnapshot)
	if err != nil {
		return nil, err
	}
	return loaded.Map, nil
}

// mapEditor changes the map within a transaction. Its Map does not reflect the changes.
type mapEditor struct {
	*cluster.Map
	transaction *tablet.Transaction
}

func (editor mapEditor) putConfig(config cluster.Config) {
	configTable.Put(editor.transaction, nil, config)
	versionTable.Put(editor.transaction, nil, metadata.Empty{})
}

func (editor mapEditor) putNode(node cluster.Node) {
	nodeTable.Put(editor.transaction, table.AppendInteger(nil, node.ID), node)
	versionTable.Put(editor.transaction, nil, metadata.Empty{})
}

func (editor mapEditor) putTablet(entry cluster.Tablet) {
	tabletTable.Put(editor.transaction, table.AppendInteger(nil, entry.ID), entry)
	versionTable.Put(editor.transaction, nil, metadata.Empty{})
}

func updateMap[Result any](
	ctx context.Context, service *Service, leader *tablet.Leader, id tablet.RequestID, edit func(mapEditor) (Result, error),
) (Result, error) {
	return tablet.Update(ctx, leader, id, mapLockKey, func(transaction *tablet.Transaction) (result Result, err error) {
		loaded, err := service.loadSnapshot(transaction)
		if err != nil {
			return result, err
		}
		return edit(mapEditor{loaded.Map, transaction})
	})
}

func (service *Service) editMap(ctx context.Context, leader *tablet.Leader, edit func(mapEditor) error) error {
	_, err := updateMap(ctx, service, leader, tablet.RequestID{}, func(editor mapEditor) (metadata.Empty, error) {
		return metadata.Empty{}, edit(editor)
	})
	return err
}

func handleMapUpdate[Request any](service *Service, host *tablet.Host, method tablet.Method[Request, metadata.Empty], edit func(mapEditor, Request) error) {
	method.Handle(host, func(ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request Request) (metadata.Empty, error) {
		return updateMap(ctx, service, leader, id, func(editor mapEditor) (metadata.Empty, error) {
			return metadata.Empty{}, edit(editor, request)
		})
	})
}

func publishTablet(editor mapEditor, entry cluster.Tablet) error {
	editor.putTablet(entry)
	return nil
}

// createTablets records the members of each missing tablet before it contacts them, so that a retry by any
// leader bootstraps the same group.
func (service *Service) createTablets(ctx context.Context, leader *tablet.Leader, clusterMap *cluster.Map) error {
	if len(clusterMap.ListObjectTablets()) >= clusterMap.Settings.TabletCount {
		return nil
	}
	err := service.editMap(ctx, leader, func(editor mapEditor) error {
		draft := *editor.Map
		draft.Tablets = maps.Clone(draft.Tablets)
		for id := tablet.ID(1); int(id) <= draft.Settings.TabletCount; id++ {
			if _, exists := draft.Tablets[id]; !exists {
				members := draft.PlaceMembers(nil)
				if len(members) == 0 {
					return errkind.Unavailable.Errorf("no metadata node is up")
				}
				// The first member campaigns first, so rotating spreads the leaders.
				first := int(id) % len(members)
				draft.Tablets[id] = cluster.Tablet{ID: id, Members: append(members[first:], members[:first]...)}
				editor.putTablet(draft.Tablets[id])
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if clusterMap, err = service.viewMap(ctx, leader); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, bootstrapTimeout)
	defer cancel()
	for id, entry := range clusterMap.Tablets {
		if id != metadata.RootTablet && !entry.IsReady {
			err = errors.Join(err, tablet.Bootstrap(ctx, service.cluster.RPC, id, entry.Members))
		}
	}
	return err
}
