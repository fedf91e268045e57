package coordinator

import (
	"context"
	"reflect"
	"time"

	"restripe/internal/cluster"
	"restripe/internal/controller"
	"restripe/internal/errkind"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

const (
	waveCheckInterval = 50 * time.Millisecond
	// A wave is checked less often as it gets older, up to maxWaveCheckInterval.
	waveAgeFraction      = 50
	maxWaveCheckInterval = 2 * time.Second
	counterTimeout       = time.Second
	summaryTimeout       = 10 * time.Second
)

// Methods of the root tablet that concern waves.
const (
	StartWave    tablet.Method[cluster.WaveRequest, cluster.Wave] = "coordinator.StartWave"
	SetWaveState tablet.Method[cluster.WaveState, metadata.Empty] = "coordinator.SetWaveState"
	// GetWaveProgress fails with errkind.NotFound if there has been no wave.
	GetWaveProgress tablet.Method[metadata.Empty, WaveProgress] = "coordinator.GetWaveProgress"
)

// WaveProgress is the latest wave as the coordinator last saw it.
type WaveProgress struct {
	Wave      cluster.Wave              `cbor:"1,keyasint"`
	Converted metadata.ConversionTotals `cbor:"2,keyasint"`
	Remaining metadata.ConversionTotals `cbor:"3,keyasint"`
	Backlog   controller.Backlog        `cbor:"4,keyasint"`
	Measured  ClassTraffic              `cbor:"5,keyasint"`
	// EndedAt is zero while the wave is active.
	EndedAt time.Time `cbor:"6,keyasint,omitzero"`
}

// progressRecord adds the last counters of each node, so that the next leader continues the measurement.
// Only what a node moves between its last probe and a crash goes uncounted.
type progressRecord struct {
	Progress WaveProgress                `cbor:"1,keyasint"`
	Counters map[rpc.NodeID]nodeCounters `cbor:"2,keyasint"`
}

type nodeCounters struct {
	Incarnation uint64 `cbor:"1,keyasint"`
	// Traffic is nil if the node has not answered since before the wave.
	Traffic *ClassTraffic `cbor:"2,keyasint,omitempty"`
}

func (record *progressRecord) addReplies(replies map[rpc.NodeID]ProbeReply) {
	for id, reply := range replies {
		if last := record.Counters[id]; last.Incarnation != reply.Info.Incarnation {
			record.Progress.Measured.addDifference(reply.Traffic, ClassTraffic{})
		} else if last.Traffic != nil {
			record.Progress.Measured.addDifference(reply.Traffic, *last.Traffic)
		}
		record.Counters[id] = nodeCounters{reply.Info.Incarnation, &reply.Traffic}
	}
}

func (service *Service) collectCounters(ctx context.Context, clusterMap *cluster.Map) map[rpc.NodeID]ProbeReply {
	return collectReplies(ctx, service.cluster.RPC, clusterMap.ListNodes(cluster.Node.IsUpStorage), counterTimeout)
}

func (service *Service) startWave(ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request cluster.WaveRequest) (cluster.Wave, error) {
	clusterMap, err := service.viewMap(ctx, leader)
	if err != nil {
		return cluster.Wave{}, err
	}
	record := progressRecord{Counters: map[rpc.NodeID]nodeCounters{}}
	for id, node := range clusterMap.Nodes {
		record.Counters[id] = nodeCounters{Incarnation: node.Incarnation}
	}
	for id, reply := range service.collectCounters(ctx, clusterMap) {
		record.Counters[id] = nodeCounters{reply.Info.Incarnation, &reply.Traffic}
	}
	return updateMap(ctx, service, leader, id, func(editor mapEditor) (cluster.Wave, error) {
		next, err := editor.PlanWave(request, time.Now().UTC())
		editor.putConfig(next)
		if next.Wave.ID != editor.Wave.ID {
			progressTable.Put(editor.transaction, nil, record)
		}
		return next.Wave, err
	})
}

func setWaveState(editor mapEditor, state cluster.WaveState) error {
	next := editor.Config
	if err := next.SetWaveState(state); err != nil {
		return err
	}
	editor.putConfig(next)
	record, _, err := progressTable.Get(editor.transaction, nil)
	if state == cluster.WaveCancelled {
		record.Progress.EndedAt = time.Now().UTC()
		progressTable.Put(editor.transaction, nil, record)
	}
	return err
}

func (service *Service) getWaveProgress(reader tablet.Reader, _ metadata.Empty) (WaveProgress, error) {
	loaded, err := service.loadSnapshot(reader)
	if err != nil {
		return WaveProgress{}, err
	}
	if loaded.Wave.ID == 0 {
		return WaveProgress{}, errkind.NotFound.Errorf("no conversion has been started")
	}
	record, _, err := progressTable.Get(reader, nil)
	record.Progress.Wave = loaded.Wave
	return record.Progress, err
}

// trackWave records the progress of the active wave, and finishes it once no tablet has work left. It reads
// the nodes' counters after the tablets' summaries, so a finished wave's measurement is complete.
func (service *Service) trackWave(ctx context.Context, leader *tablet.Leader, clusterMap *cluster.Map) error {
	if !clusterMap.Wave.IsActive() {
		return nil
	}
	summaryCtx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	if _, err := service.cluster.SyncMapToVersion(summaryCtx, clusterMap.Version); err != nil {
		return err
	}
	summary, err := controller.CollectSummaries(summaryCtx, service.cluster, clusterMap, nil)
	if err != nil {
		return err
	}
	observedAt, replies := time.Now().UTC(), service.collectCounters(ctx, clusterMap)
	err = service.editMap(ctx, leader, func(editor mapEditor) error {
		record, _, err := progressTable.Get(editor.transaction, nil)
		if err != nil || editor.Wave.ID != clusterMap.Wave.ID || !editor.Wave.IsActive() {
			return err
		}
		previous := record.Progress
		record.addReplies(replies)
		record.Progress.Converted, record.Progress.Remaining, record.Progress.Backlog = summary.Converted, summary.Remaining, summary.Conversion
		if summary.Conversion.VolumeCount == 0 && summary.CleanupCount == 0 {
			next := editor.Config
			record.Progress.EndedAt, err = observedAt, next.SetWaveState(cluster.WaveFinished)
			editor.putConfig(next)
		}
		if !reflect.DeepEqual(previous, record.Progress) {
			progressTable.Put(editor.transaction, nil, record)
		}
		return err
	})
	if err != nil || summary.Conversion.VolumeCount == 0 {
		return err
	}
	return service.waitForNextCheck(ctx, clusterMap)
}

// waitForNextCheck ends early if the map changes, so that a new wave is picked up at once.
func (service *Service) waitForNextCheck(ctx context.Context, clusterMap *cluster.Map) error {
	current, changed := service.cluster.WatchMap()
	if current.Version > clusterMap.Version {
		return nil
	}
	select {
	case <-changed:
	case <-time.After(min(time.Since(clusterMap.Wave.StartedAt)/waveAgeFraction, maxWaveCheckInterval)):
	case <-ctx.Done():
	}
	return ctx.Err()
}
