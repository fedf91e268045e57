package object_test

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/lifecycle"
)

var enableVersioning = bucketmeta.ConfigurationChange{Field: bucketmeta.VersioningField, Values: bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled}}

func (g *gateway) isPutVersioned(key string) bool {
	version, err := g.putBody(key, newBody([]byte(key)), metadata.WriteCondition{})
	assert.NoError(g.t, err)
	return version.VersionID != ""
}

// Once any request has seen that versioning is enabled, every later request must see it too.
func testChangeTakesEffectAtOneInstant(t *testing.T, c *testCluster) {
	changer, writer := c.startGateway(t), c.startGateway(t)
	for round := range 10 {
		writer.bucket = fmt.Sprint(t.Name(), round)
		require.NoError(t, changer.CreateBucket(c.ctx, writer.bucket, bucketmeta.Configuration{}))
		var isObserved atomic.Bool
		var clients sync.WaitGroup
		for index := range 6 {
			clients.Go(func() {
				for wasObserved := false; !wasObserved && !t.Failed(); {
					wasObserved = isObserved.Load()
					isEnabled := writer.isPutVersioned(fmt.Sprint("key", index))
					assert.False(t, wasObserved && !isEnabled, "a put got the null version after another got a version ID")
					isObserved.CompareAndSwap(false, isEnabled)
				}
			})
		}
		assert.NoError(t, changer.ChangeConfiguration(c.ctx, writer.bucket, enableVersioning))
		isObserved.Store(true)
		clients.Wait()
	}
}

func (g *gateway) beginChange(change bucketmeta.ConfigurationChange) bucketmeta.Bucket {
	bucket, err := bucketmeta.GetBucket.Call(g.ctx, g.cluster.Router, metadata.RootTablet, g.bucket)
	require.NoError(g.t, err)
	bucket, err = bucketmeta.BeginChange.Call(g.ctx, g.cluster.Router, metadata.RootTablet, bucketmeta.ChangeRequest{Name: g.bucket, ID: bucket.ID, ConfigurationChange: change})
	require.NoError(g.t, err)
	return bucket
}

// interruptChange leaves the state of a gateway that has crashed after stepCount marker updates.
func (g *gateway) interruptChange(change bucketmeta.ConfigurationChange, stepCount int) {
	bucket := g.beginChange(change)
	for step := range stepCount {
		partial := bucket
		partial.Tablets = bucket.Tablets[step%tabletCount:][:1]
		action := []metadata.MarkerAction{metadata.FreezeMarker, metadata.ConfigureMarker}[step/tabletCount]
		require.NoError(g.t, metadata.UpdateMarkers(g.ctx, g.cluster.Router, partial, action))
	}
}

// requireNoReversion writes to all tablets, and expects no null version after a version ID. It reports whether it got one.
func (g *gateway) requireNoReversion(isObserved bool) bool {
	for index := range 10 {
		isEnabled := g.isPutVersioned(fmt.Sprint("key", index))
		require.False(g.t, isObserved && !isEnabled, "put %d to bucket %s got the null version", index, g.bucket)
		isObserved = isEnabled
	}
	return isObserved
}

// A tablet that does not exist stands for the second tablet, which the gateway cannot reach.
func testChangeWithUnreachableTablet(t *testing.T, c *testCluster) {
	g := c.createBucket(t)
	bucket := g.beginChange(enableVersioning)
	bucket.Tablets[1] = math.MaxUint32
	ctx, cancel := context.WithTimeout(g.ctx, time.Second)
	defer cancel()
	require.Error(t, metadata.FinishChange(ctx, g.cluster.Router, bucket))
	g.requireNoReversion(false)
}

func testInterruptedChange(t *testing.T, c *testCluster) {
	g := c.startGateway(t)
	for stepCount := range 2*tabletCount + 1 {
		for _, isReadFirst := range []bool{false, true} {
			g.bucket = fmt.Sprint(t.Name(), stepCount, isReadFirst)
			require.NoError(t, g.CreateBucket(g.ctx, g.bucket, bucketmeta.Configuration{}))
			g.interruptChange(enableVersioning, stepCount)
			if isReadFirst {
				configuration, err := g.GetConfiguration(g.ctx, g.bucket)
				require.NoError(t, err)
				require.Equal(t, bucketmeta.VersioningEnabled, configuration.Versioning)
			}
			require.True(t, g.requireNoReversion(isReadFirst) || stepCount == 0, "the puts did not finish the change after %d steps", stepCount)
			require.NoError(t, g.ChangeConfiguration(g.ctx, g.bucket, bucketmeta.ConfigurationChange{Field: bucketmeta.TagsField}))
		}
	}
}

// No client request follows the crash, so the tablet's leader must finish the change.
func testLifecycleFinishesInterruptedChange(t *testing.T, c *testCluster) {
	g := c.createBucket(t)
	for index := range 10 {
		require.NoError(t, g.putBytes(fmt.Sprint("key", index), []byte{1}))
	}
	rules := lifecycle.Rules{{Status: lifecycle.Enabled, Expiration: &lifecycle.Expiration{Date: new(time.Unix(0, 0))}}}
	g.interruptChange(bucketmeta.ConfigurationChange{Field: bucketmeta.LifecycleField, Values: bucketmeta.Configuration{Lifecycle: rules}}, tabletCount+1)
	require.Eventually(t, func() bool {
		page, err := g.ListObjects(g.ctx, g.bucket, metadata.ListQuery{Limit: 1})
		return err == nil && len(page.Entries) == 0
	}, 2*time.Minute, 100*time.Millisecond)
}
