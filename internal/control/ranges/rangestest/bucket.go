package rangestest

import (
	"context"
	"fmt"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
)

const (
	slotCount    = 64
	pollInterval = 10 * time.Millisecond
)

// SpreadBucket gives every tablet some keys of a new bucket, by transfers of slots. They
// stay there only while metadata.Settings.RangeSplitObjects is 0. client has the administrator's role.
func SpreadBucket(ctx context.Context, client *mapclient.Client, name string) error {
	clusterMap, err := client.SyncMap(ctx)
	if err != nil {
		return err
	}
	bucket, err := bucketmeta.GetBucket.Call(ctx, client.Router, metadata.RootTablet, name)
	if err != nil {
		return err
	}
	ids, firstOwner := clusterMap.ListObjectTablets(), bucket.SelectTablet("")
	for index, id := range ids {
		if id == firstOwner {
			continue
		}
		bitmap := make([]byte, slotCount/8)
		for slot := index; slot < slotCount; slot += len(ids) {
			bitmap[slot/8] |= 1 << (slot % 8)
		}
		request := bucketmeta.TransferRequest{
			Name: name, ID: bucket.ID, Slots: keyspace.SlotSet(bitmap), Destination: id, Reason: bucketmeta.LoadSplit,
		}
		if bucket, err = runTransfer(ctx, client, request); err != nil {
			return err
		}
	}
	if len(bucket.Tablets) != len(ids) {
		return fmt.Errorf("bucket %q has tablets %v, expected %v", name, bucket.Tablets, ids)
	}
	return nil
}

func runTransfer(
	ctx context.Context, client *mapclient.Client, request bucketmeta.TransferRequest,
) (bucket bucketmeta.Bucket, err error) {
	_, err = bucketmeta.BeginTransfer.Call(ctx, client.Router, metadata.RootTablet, request)
	for err == nil {
		bucket, err = bucketmeta.GetBucket.Call(ctx, client.Router, metadata.RootTablet, request.Name)
		if err != nil || !bucket.Directory.IsBusy() {
			break
		}
		err = clock.Sleep(ctx, pollInterval)
	}
	return bucket, err
}

// CreateOldBucket creates a bucket as earlier releases did: without a directory, and hashed over all tablets.
func CreateOldBucket(ctx context.Context, client *mapclient.Client, name, owner string) error {
	clusterMap, err := client.SyncMap(ctx)
	if err != nil {
		return err
	}
	bucket := bucketmeta.Bucket{
		Name: name, ID: bucketmeta.BucketID(metadata.NewContentID()), Owner: owner,
		Tablets: clusterMap.ListObjectTablets(), MapVersion: clusterMap.Version,
	}
	bucket.CreationEpoch, err = bucketmeta.GetCreationEpoch.Call(ctx, client.Router, metadata.RootTablet, metadata.Empty{})
	if err != nil {
		return err
	}
	if err := metadata.UpdateMarkers(ctx, client.Router, bucket, metadata.CreateMarker); err != nil {
		return err
	}
	_, err = bucketmeta.CreateBucket.Call(ctx, client.Router, metadata.RootTablet, bucket)
	return err
}
