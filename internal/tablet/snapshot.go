package tablet

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/pebblefs"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

const (
	maxOutgoingSnapshotCount = 4
	snapshotBufferBytes      = 256 << 10
	// snapshotTableBytes is the uncompressed size of each table that the receiver ingests.
	snapshotTableBytes = 16 << 20
	// snapshotCheckBytes of records lie between two checks of the free space.
	snapshotCheckBytes = 256 << 10
	// snapshotStallTimeout aborts a transfer that makes no progress.
	snapshotStallTimeout = 10 * time.Second
)

const snapshotMethod rpc.Method[snapshotRequest, struct{}] = "tablet.snapshot"

// snapshotRequest precedes the records. Each is two frames: a key and a value.
type snapshotRequest struct {
	Format uint8                  `cbor:"1,keyasint"`
	From   topology.Peer          `cbor:"2,keyasint"`
	Tablet ID                     `cbor:"3,keyasint"`
	Header replica.SnapshotHeader `cbor:"4,keyasint"`
}

// startSnapshot must run in the driver's goroutine, right after the commit of the flush. It cancels a transfer
// of an earlier leadership to the same member. Reporting that one's failure would make Raft replace the new transfer in turn, without
// end.
func (d *driver) startSnapshot(outgoing replica.OutgoingSnapshot) {
	to := outgoing.To.ID
	if cancelEarlier := d.snapshotCancels[to]; cancelEarlier != nil {
		cancelEarlier()
	}
	ctx, cancel := context.WithCancel(d.ctx)
	d.snapshotCancels[to] = cancel
	state := d.host.database.NewSnapshot()
	isStarted := d.host.startTask(func() {
		err := d.sendSnapshot(ctx, outgoing, state)
		if err = errors.Join(err, state.Close()); err != nil && ctx.Err() == nil && !errors.Is(err, errSnapshotDeferred) {
			d.logger.Warn("sending a tablet snapshot failed", "to", outgoing.To.Address, "error", err)
		}
		_ = d.submitAction(d.ctx, func() {
			if ctx.Err() == nil {
				cancel()
				delete(d.snapshotCancels, to)
				d.replica.ReportSnapshot(to, err == nil)
			}
		})
	})
	if !isStarted {
		d.store.recordError(state.Close())
	}
}

func (d *driver) sendSnapshot(ctx context.Context, outgoing replica.OutgoingSnapshot, state *pebble.Snapshot) error {
	select {
	case d.host.snapshotSlots <- struct{}{}:
		defer func() { <-d.host.snapshotSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(snapshotStallTimeout, cancel)
	defer stallTimer.Stop()
	reader, writer := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		source := &pebbleSource{reader: state}
		writer.CloseWithError(writeRecords(writer, source, outgoing.Prefix))
		if source.err != nil {
			d.host.fail(source.err)
		}
	}()
	request := snapshotRequest{Format: wire.Format, From: d.host.options.Self, Tablet: d.id, Header: outgoing.Header}
	payload := wire.ProgressReader{Reader: reader, StallTimer: stallTimer, Timeout: snapshotStallTimeout}
	_, err := snapshotMethod.CallStream(
		ctx, d.host.options.Client, d.host.transport.ResolvePeer(outgoing.To), request, payload, nil,
	)
	reader.Close()
	<-written
	return err
}

func writeRecords(output io.Writer, source *pebbleSource, prefix kv.Prefix) error {
	writer := bufio.NewWriterSize(output, snapshotBufferBytes)
	writeFrame := func(field []byte) bool {
		_, err := writer.Write(wire.AppendFrame(writer.AvailableBuffer(), field))
		return err == nil
	}
	source.Scan(
		prefix, prefix.GetEnd(),
		func(key, value []byte) bool { return writeFrame(key[len(prefix):]) && writeFrame(value) },
	)
	if source.err != nil {
		return source.err
	}
	writeFrame(nil)
	return writer.Flush()
}

// readRecords fails unless the stream has its terminator.
func readRecords(input io.Reader, visit func(key, value []byte) error) error {
	reader := bufio.NewReaderSize(input, snapshotBufferBytes)
	for {
		key, err := wire.ReadFrame(reader)
		if err != nil || len(key) == 0 {
			return err
		}
		value, err := wire.ReadFrame(reader)
		if err != nil {
			return err
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
}

// receiveSnapshot stages the records under a new generation, which nothing reads until the replica
// switches to it.
func (host *Host) receiveSnapshot(
	ctx context.Context, request snapshotRequest, payload io.Reader, respond rpc.Responder[struct{}],
) error {
	if err := wire.CheckFormat(request.Format); err != nil {
		return err
	}
	d := host.getDriver(request.Tablet)
	if d == nil {
		return errkind.Unavailable.Errorf("tablet %d has no replica on this node", request.Tablet)
	}
	finishSnapshot, err := d.admitSnapshot(ctx)
	if err != nil {
		return err
	}
	startedAt, generation := time.Now(), rand.Uint64()|1
	prefix := replica.GetDataPrefix(getTabletPrefix(d.id), generation)
	obsoletePrefix := replica.GetDataPrefix(getTabletPrefix(d.id), d.status.Load().Generation)
	err = d.stageRecords(payload, prefix)
	if err == nil {
		err = d.runDurably(func() error { return d.replica.InstallSnapshot(request.From, request.Header, generation) })
	}
	if d.status.Load().Generation != generation {
		obsoletePrefix = prefix
	}
	if err == nil {
		d.snapshotRetryAt.Store(nil)
		finishSnapshot(obsoletePrefix)
		return respond(struct{}{}, nil)
	}
	// The generation may be installed only if the host has stopped, and then this writes nothing:
	// opening the replica deletes what is not installed.
	err = errors.Join(err, host.writeStore(func(store kv.Store) { store.DeleteRange(prefix, prefix.GetEnd()) }))
	if pebblefs.IsOutOfSpace(err) {
		err = errkind.NoSpace.Errorf("the snapshot of tablet %d does not fit on the disk: %w", d.id, err)
		if d.handleOversizedSnapshot(request, time.Since(startedAt)) {
			obsoletePrefix = getTabletPrefix(d.id)
		}
	}
	finishSnapshot(obsoletePrefix)
	return err
}

// stageRecords ingests the records as sorted tables. It holds no task while it reads, so a stalled sender cannot block
// Close.
func (d *driver) stageRecords(payload io.Reader, prefix kv.Prefix) (err error) {
	var table *tableFile
	var uncheckedBytes int
	snapshotNumber, encodedKey, byteCount := d.snapshotCount.Add(1), slices.Clone(prefix), 0
	defer func() {
		if table != nil {
			err = errors.Join(err, table.discardTable())
		}
	}()
	ingestRecords := func() error {
		if d.isStopped() || d.snapshotCount.Load() != snapshotNumber {
			return errkind.Unavailable.Errorf("the snapshot of tablet %d was superseded, or its replica has stopped", d.id)
		}
		finished := table
		table, byteCount = nil, 0
		if finished == nil {
			return nil
		}
		return d.host.runTask(func() error { return finished.ingestInto(d.ctx, d.host.database.DB) })
	}
	err = readRecords(payload, func(key, value []byte) (err error) {
		if uncheckedBytes += len(key) + len(value); uncheckedBytes >= snapshotCheckBytes {
			if err := d.host.space.checkSnapshotSpace(); err != nil {
				return err
			}
			uncheckedBytes = 0
		}
		if table == nil {
			if table, err = createTableFile(d.host.database.fileSystem, d.host.options.Directory); err != nil {
				return err
			}
		}
		encodedKey, byteCount = append(encodedKey[:len(prefix)], key...), byteCount+len(key)+len(value)
		if err := table.Set(encodedKey, value); err != nil || byteCount < snapshotTableBytes {
			return err
		}
		return ingestRecords()
	})
	if err != nil {
		return err
	}
	return ingestRecords()
}

// writeStore commits one batch outside any driver.
func (host *Host) writeStore(write func(kv.Store)) error {
	return host.runTask(func() error {
		store := newBatchStore(host.database.DB)
		write(store)
		err := store.commitWrites()
		if err != nil {
			host.fail(err)
		}
		return err
	})
}
