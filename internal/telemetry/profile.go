package telemetry

import (
	"bytes"
	"context"
	"runtime/pprof"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/rpc"
)

// GetProfile returns a profile of a node's process, in the format of pprof.
const GetProfile rpc.Method[ProfileRequest, []byte] = "telemetry.GetProfile"

// ProfileRequest selects a profile.
type ProfileRequest struct {
	// Kind is "cpu", or the name of a runtime profile such as "heap" or "goroutine".
	Kind string `cbor:"1,keyasint"`
	// Duration applies to "cpu" only.
	Duration time.Duration `cbor:"2,keyasint"`
}

func recordProfile(ctx context.Context, request ProfileRequest) ([]byte, error) {
	var encoded bytes.Buffer
	if profile := pprof.Lookup(request.Kind); profile != nil {
		err := profile.WriteTo(&encoded, 0)
		return encoded.Bytes(), err
	}
	if request.Kind != "cpu" {
		return nil, errkind.Invalid.Errorf("profile kind %q is unknown; expected cpu, heap, allocs or goroutine",
			request.Kind)
	}
	if err := pprof.StartCPUProfile(&encoded); err != nil {
		return nil, errkind.Conflict.Errorf("%w", err)
	}
	err := clock.Sleep(ctx, request.Duration)
	pprof.StopCPUProfile()
	return encoded.Bytes(), err
}
