package budget

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
)

func TestOldestBufferIsServedUnderSustainedContention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		buffers := NewBufferPool(ChunkBytes)
		var clients sync.WaitGroup
		defer clients.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		transferDocument := func() error {
			buffer := buffers.NewBuffer(ctx)
			defer buffer.ReleaseChunks()
			_, err := buffer.Write(make([]byte, 4*ChunkBytes))
			time.Sleep(100 * time.Millisecond)
			return err
		}
		// Documents arrive twice as fast as the overdrafts serve them.
		clients.Go(func() {
			for ctx.Err() == nil {
				clients.Go(func() { _ = transferDocument() })
				time.Sleep(12 * time.Millisecond)
			}
		})
		time.Sleep(65 * time.Millisecond)
		require.NoError(t, transferDocument())
	})
}

// Every node is reachable, and yet the requests that exceed what a gateway can serve and queue are refused.
func TestOverloadedQueueRefusesNoRequest(t *testing.T) {
	var refusal error
	synctest.Test(t, func(t *testing.T) {
		queue := newRequestQueue(1, func() bool { return true })
		for range slotsPerCore + MaxWaitingRequests {
			go func() { _, _ = queue.AdmitRequest(t.Context()) }()
		}
		synctest.Wait()
		_, refusal = queue.AdmitRequest(t.Context())
	})
	knownbug.ExpectFailure(t, "K17", refusal)
}
