package tablet

import (
	"bufio"
	"context"
	"io"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/wire"
)

const exportMethod rpc.Method[exportRequest, struct{}] = "tablet.export"

type exportRequest struct {
	Format uint8 `cbor:"1,keyasint"`
	Tablet ID    `cbor:"2,keyasint"`
}

// Record is a key and its value, without a version.
type Record struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

// ExportRecords writes one linearizable snapshot of a tablet to output, in key order. It fails with
// errkind.Unavailable unless leader leads the tablet.
func ExportRecords(ctx context.Context, client *rpc.Client, leader topology.Peer, id ID, output io.Writer) error {
	_, err := exportMethod.CallStream(
		ctx,
		client,
		leader,
		exportRequest{wire.Format, id},
		nil,
		func(_ struct{}, payload io.Reader) error {
			_, err := io.Copy(output, payload)
			return err
		},
	)
	return err
}

// ReadExport visits the records that ExportRecords wrote. visit owns each record.
func ReadExport(input io.Reader, visit func(Record) error) error {
	return readRecords(input, func(key, value []byte) error { return visit(Record{Key: key, Value: value}) })
}

func (host *Host) receiveExport(
	ctx context.Context, request exportRequest, _ io.Reader, respond rpc.Responder[struct{}],
) error {
	if err := wire.CheckFormat(request.Format); err != nil {
		return err
	}
	var leader *Leader
	if d := host.getDriver(request.Tablet); d != nil {
		leader = d.leader.Load()
	}
	if leader == nil {
		return errkind.Unavailable.Errorf("node %s does not lead tablet %d", host.options.Self.Address, request.Tablet)
	}
	if auditor := host.options.Auditor; auditor != nil {
		call := Call{Method: string(exportMethod), Caller: rpc.GetCaller(ctx)}
		if err := auditor.RecordExport(ctx, leader, call); err != nil {
			return errkind.Unavailable.Errorf("record the export of tablet %d: %w", request.Tablet, err)
		}
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	// The snapshot is a task of the host, so a stalled receiver must not block Close.
	defer context.AfterFunc(host.ctx, func() { writer.CloseWithError(errHostStopped) })()
	go func() {
		_, err := View(ctx, leader, func(state Reader) (struct{}, error) { return struct{}{}, writeExport(writer, state) })
		writer.CloseWithError(err)
	}()
	return respond(struct{}{}, reader)
}

func writeExport(output io.Writer, state Reader) error {
	writer := bufio.NewWriterSize(output, snapshotBufferBytes)
	err := state.Scan(nil, nil, func(key, value []byte, _ uint64) (bool, error) {
		_, err := writer.Write(wire.AppendFrame(wire.AppendFrame(writer.AvailableBuffer(), key), value))
		return true, err
	})
	if err != nil {
		return err
	}
	_, _ = writer.Write(wire.AppendFrame(nil, nil)) // Flush returns the error.
	return writer.Flush()
}

// CountReplicas returns the number of tablets that have a replica on the host.
func (host *Host) CountReplicas() int { return len(host.listDrivers()) }

func (host *Host) getRestoreEpoch() uint32 {
	if host.options.GetRestoreEpoch == nil {
		return 0
	}
	return host.options.GetRestoreEpoch()
}
