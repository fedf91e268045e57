package readpath

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/cluster/mapclient"
	"restripe/internal/gateway/tabletcall"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// pinRegistry lets a gateway's readers of one content share a pin. The pins of a content are one record, whose
// transactions run one at a time, so a pin per reader would make the readers of a popular object time out.
type pinRegistry struct {
	cluster *mapclient.Client
	mutex   sync.Mutex
	pins    map[metadata.ContentID]*sharedPin
}

type sharedPin struct {
	// readerCount is guarded by the registry's mutex.
	readerCount int
	// renewedAt is the start of the latest renewal that has succeeded, or else of the creation.
	renewedAt atomic.Pointer[time.Time]
	creation  sync.Once
	err       error
	// release is nil unless the creation has succeeded.
	release func()
}

// addReader replaces a pin whose renewals are failing, because a new reader could not rely on it.
func (registry *pinRegistry) addReader(content metadata.ContentID) *sharedPin {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	pin := registry.pins[content]
	if pin == nil || time.Since(*pin.renewedAt.Load()) > metadata.LeaseDuration/2 {
		pin = &sharedPin{}
		pin.renewedAt.Store(new(time.Now()))
		registry.pins[content] = pin
	}
	pin.readerCount++
	return pin
}

// removeReader reports whether the caller was the last reader. A pin that has failed takes no further readers.
func (registry *pinRegistry) removeReader(content metadata.ContentID, pin *sharedPin) (isLast bool) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	pin.readerCount--
	if registry.pins[content] == pin && (pin.readerCount == 0 || pin.err != nil) {
		delete(registry.pins, content)
	}
	return pin.readerCount == 0
}

// acquirePin keeps a content from being collected until unpin is called.
func (registry *pinRegistry) acquirePin(
	ctx context.Context, id tablet.ID, address metadata.ContentAddress,
) (unpin func(), err error) {
	pin := registry.addReader(address.Content)
	pin.creation.Do(func() { pin.err = registry.createPin(context.WithoutCancel(ctx), id, address, pin) })
	unpin = func() {
		if registry.removeReader(address.Content, pin) && pin.release != nil {
			pin.release()
		}
	}
	if pin.err != nil {
		unpin()
		return nil, pin.err
	}
	return unpin, nil
}

// createPin takes a context that does not end: a pin that is cancelled in flight could outlast its release.
func (registry *pinRegistry) createPin(
	ctx context.Context, id tablet.ID, address metadata.ContentAddress, pin *sharedPin,
) error {
	request := metadata.PinRequest{ContentAddress: address, Pin: rand.Uint64()}
	updatePin := func(ctx context.Context) error {
		ctx, cancel := tabletcall.NewCleanupContext(ctx)
		defer cancel()
		startedAt := time.Now()
		_, err := tabletcall.Invoke(ctx, registry.cluster, metadata.UpdatePin, id, request)
		if err == nil {
			pin.renewedAt.Store(&startedAt)
		}
		return err
	}
	if err := updatePin(ctx); err != nil {
		return err
	}
	stopRenewing := tabletcall.StartRenewing(ctx, func(ctx context.Context) { _ = updatePin(ctx) })
	pin.release = func() {
		stopRenewing()
		request.IsRelease = true
		_ = updatePin(ctx)
	}
	return nil
}
