package scale

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
)

// patternCount is the number of distinct contents of rows, which bounds the memory of a deduplicatingDisk.
const patternCount = 127

// importedRows holds objects of one full row each, and what a read of each must return.
type importedRows struct {
	*scaleCluster
	patterns [patternCount][]byte
	volumes  []importedVolume
	objects  []importedObject
}

type importedVolume struct {
	volumemeta.Volume
	// objectIndexes has the object of each row.
	objectIndexes []int
}

type importedObject struct {
	// mutex is held during each request for the object, so that it has one right answer.
	mutex          sync.Mutex
	overwriteCount int
	isDeleted      bool
}

// importRows imports the records of sealed 12+3 volumes in the first cohort, and writes their shards to the nodes.
func (c *scaleCluster) importRows(volumeCount, rowsPerVolume int) *importedRows {
	rows := &importedRows{scaleCluster: c, objects: make([]importedObject, volumeCount*rowsPerVolume)}
	bucket, clusterMap := c.fetchBucket(bucketName), c.client.GetMap()
	for index := range rows.patterns {
		rows.patterns[index] = make([]byte, clusterMap.Settings.GetRowSize())
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(rows.patterns[index])
	}
	objectIndexes, volumeIndexes := map[tablet.ID][]int{}, map[tablet.ID][]int{}
	for index := range rows.objects {
		id := bucket.SelectTablet(formatKey(index))
		objectIndexes[id] = append(objectIndexes[id], index)
	}
	for _, id := range bucket.Tablets {
		for indexes := range slices.Chunk(objectIndexes[id], rowsPerVolume) {
			volumeIndexes[id] = append(volumeIndexes[id], len(rows.volumes))
			rows.volumes = append(rows.volumes, importedVolume{objectIndexes: indexes})
		}
	}
	c.importRecords(func(importBatch importFunc) error {
		return runOnAllCores(len(bucket.Tablets), func(index int) error {
			id := bucket.Tablets[index]
			return importBatch(id, func(batch *tablet.ImportBatch) error {
				for _, volumeIndex := range volumeIndexes[id] {
					if err := rows.importVolume(batch, clusterMap, id, volumeIndex, func(index int, extent *shard.Extent) error {
						return importObject(batch, bucket.ID, index, extent)
					}); err != nil {
						return err
					}
				}
				return nil
			})
		})
	})
	c.runAsAdmin("cold-start-s", c.waitUntilHealthy)
	c.measurePhase("shard-writes-s", rows.writeShards)
	return rows
}

// importVolume places the volume as the allocator does.
func (rows *importedRows) importVolume(
	batch *tablet.ImportBatch, clusterMap *cluster.Map, id tablet.ID, volumeIndex int,
	importRow func(objectIndex int, extent *shard.Extent) error,
) (err error) {
	settings, volume := clusterMap.Settings, &rows.volumes[volumeIndex]
	settings.DefaultProfile = wideProfile
	slots, isPlaced := clusterMap.GetPlacementPool(shard.ClientUse).PlaceVolume(placement.Draw{
		DataSlots: settings.Code.DataSlots, Profile: wideProfile, Cohort: formatCohortName(0),
		IsCandidate: func(uint64) bool { return true }, Random: rand.New(rand.NewPCG(0, uint64(volumeIndex))),
	}, uint64(volumeIndex))
	if !isPlaced {
		return fmt.Errorf("volume %d has no placement", volumeIndex)
	}
	slotNodes := make([]cluster.Node, len(slots))
	for index, slot := range slots {
		slotNodes[index] = clusterMap.Nodes[topology.NodeID(slot.ID)]
	}
	if volume.Volume, err = createVolume(batch, id, settings, slotNodes); err != nil {
		return err
	}
	err = batch.RunTransaction(func(transaction *tablet.Transaction) error {
		volumemeta.ReserveBlocks(transaction, volume.ID, volumemeta.Allocation{}, int64(len(volume.objectIndexes)))
		return nil
	})
	for block, objectIndex := range volume.objectIndexes {
		chunks := rows.newChunks([]int{objectIndex})
		for slot, chunk := range chunks {
			chunk.SetDataTags(volume.ID, volume.Code.ListRoles(wideProfile)[slot],
				shard.Ranges{{Start: int64(block), Count: 1}})
		}
		err = errors.Join(err, importRow(objectIndex, &shard.Extent{
			Volume: volume.ID, Block: int64(block), Length: settings.GetRowSize(), Digest: shard.ComputeRowDigest(chunks),
			Shape: shard.GetRowShape(settings.GetRowSize(), len(chunks)),
		}))
		shard.ReleaseBuffers(chunks...)
	}
	return errors.Join(err, sealVolume(batch, volume.Volume))
}

// newChunks returns the data slots of consecutive rows, without tags.
func (rows *importedRows) newChunks(objectIndexes []int) []shard.Buffer {
	chunks := shard.AllocateBuffers(wideProfile.DataCount, int64(len(objectIndexes)))
	for slot, chunk := range chunks {
		for block, objectIndex := range objectIndexes {
			copy(chunk.GetBlock(block), rows.getContent(objectIndex)[slot*shard.BlockSize:])
		}
	}
	return chunks
}

func (rows *importedRows) getContent(objectIndex int) []byte {
	return rows.patterns[(objectIndex+rows.objects[objectIndex].overwriteCount)%patternCount]
}

// writeShards writes all rows of a shard in one call.
func (rows *importedRows) writeShards(ctx context.Context) error {
	const concurrency = 64
	client, clusterMap := shardclient.New(rows.client.RPC), rows.client.GetMap()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(concurrency)
	for _, volume := range rows.volumes {
		tasks.Go(func() error {
			chunks, blocks := rows.newChunks(volume.objectIndexes), shard.Range{Count: int64(len(volume.objectIndexes))}
			writes, parity := storage.EncodeRow(clusterMap.LocateShards(&volume.Volume, volume.Shards),
				shard.Ranges{blocks}, chunks)
			defer shard.ReleaseBuffers(slices.Concat(chunks, parity)...)
			for peer, write := range writes {
				if err := client.WriteClientShards(ctx, peer, write, blocks, time.Minute); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return tasks.Wait()
}

// verifyObject fails unless a read returns the object's latest content, or reports it missing after its deletion.
func (rows *importedRows) verifyObject(ctx context.Context, index int) error {
	expected := &rows.objects[index]
	expected.mutex.Lock()
	defer expected.mutex.Unlock()
	download, err := rows.gateway.GetObject(ctx, object.GetRequest{Bucket: bucketName, Key: formatKey(index)})
	if expected.isDeleted && errors.Is(err, metadata.ErrNoSuchKey) {
		return nil
	} else if err != nil {
		return fmt.Errorf("get object %d: %w", index, err)
	}
	defer download.Body.Close()
	var content bytes.Buffer
	if _, err := download.Body.WriteTo(&content); err != nil {
		return fmt.Errorf("read object %d: %w", index, err)
	}
	if expected.isDeleted || !bytes.Equal(content.Bytes(), rows.getContent(index)) {
		return fmt.Errorf("object %d has a wrong content of %d bytes; isDeleted is %t", index, content.Len(),
			expected.isDeleted)
	}
	return nil
}

func (rows *importedRows) deleteObject(ctx context.Context, index int) error {
	expected := &rows.objects[index]
	expected.mutex.Lock()
	defer expected.mutex.Unlock()
	results, err := rows.gateway.DeleteObjects(ctx, bucketName, []metadata.DeleteTarget{{Key: formatKey(index)}})
	if err != nil {
		return err
	}
	expected.isDeleted = true
	return results[0].Err
}

func (rows *importedRows) overwriteObject(ctx context.Context, index int) error {
	expected := &rows.objects[index]
	expected.mutex.Lock()
	defer expected.mutex.Unlock()
	expected.isDeleted = false
	expected.overwriteCount++
	content := rows.getContent(index)
	_, err := rows.gateway.PutObject(ctx, object.PutRequest{
		Bucket: bucketName, Key: formatKey(index),
		Body: object.Body{Reader: bytes.NewReader(content), Size: int64(len(content))},
	})
	return err
}

// verifySample reads one object of each volume, and each object that has changed since the import.
func (rows *importedRows) verifySample(ctx context.Context) error {
	var indexes []int
	for _, volume := range rows.volumes {
		indexes = append(indexes, volume.objectIndexes[rand.IntN(len(volume.objectIndexes))])
	}
	for index := range rows.objects {
		if rows.objects[index].isDeleted || rows.objects[index].overwriteCount > 0 {
			indexes = append(indexes, index)
		}
	}
	reportMetric(rows.tb, float64(len(indexes)), "verified-objects")
	reads, ctx := errgroup.WithContext(access.WithCustomer(ctx, access.FirstCustomer))
	reads.SetLimit(clientCount)
	for _, index := range indexes {
		reads.Go(func() error { return rows.verifyObject(ctx, index) })
	}
	return reads.Wait()
}

// startOpenLoop calls request for random objects, rate times a second. stop reports the latency. An error fails the run.
func (rows *importedRows) startOpenLoop(
	name string, rate float64, request func(ctx context.Context, objectIndex int) error,
) (stop func()) {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	var failures []error
	ctx := access.WithCustomer(rows.tb.Context(), access.FirstCustomer)
	running, cancel := context.WithCancel(ctx)
	requests.Go(func() {
		interval := time.Duration(float64(time.Second) / rate)
		for dueAt := time.Now(); clock.Sleep(running, time.Until(dueAt)) == nil; dueAt = dueAt.Add(interval) {
			requests.Go(func() {
				err := request(ctx, rand.IntN(len(rows.objects)))
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					failures = append(failures, err)
				}
				latencies = append(latencies, time.Since(dueAt))
			})
		}
	})
	return func() {
		cancel()
		requests.Wait()
		assert.NoError(rows.tb, errors.Join(failures[:min(len(failures), 10)]...), "%s: %d failures", name, len(failures))
		reportMetric(rows.tb, float64(len(latencies)), name+"-requests")
		rows.reportLatencies(name, latencies)
	}
}
