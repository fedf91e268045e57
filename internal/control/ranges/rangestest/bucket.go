package rangestest

import (
	"context"
	"fmt"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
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
	bucket, err := metadata.GetBucket.Call(ctx, client.Router, metadata.RootTablet, name)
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
		request := metadata.TransferRequest{
			Name: name, ID: bucket.ID, Slots: metadata.SlotSet(bitmap), Destination: id, Reason: metadata.LoadSplit,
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
	ctx context.Context, client *mapclient.Client, request metadata.TransferRequest,
) (bucket metadata.Bucket, err error) {
	_, err = metadata.BeginTransfer.Call(ctx, client.Router, metadata.RootTablet, request)
	for err == nil {
		bucket, err = metadata.GetBucket.Call(ctx, client.Router, metadata.RootTablet, request.Name)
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
	bucket := metadata.Bucket{
		Name: name, ID: metadata.BucketID(metadata.NewContentID()), Owner: owner,
		Tablets: clusterMap.ListObjectTablets(), MapVersion: clusterMap.Version,
	}
	bucket.CreationEpoch, err = metadata.GetCreationEpoch.Call(ctx, client.Router, metadata.RootTablet, metadata.Empty{})
	if err != nil {
		return err
	}
	if err := metadata.UpdateMarkers(ctx, client.Router, bucket, metadata.CreateMarker); err != nil {
		return err
	}
	_, err = metadata.CreateBucket.Call(ctx, client.Router, metadata.RootTablet, bucket)
	return err
}
