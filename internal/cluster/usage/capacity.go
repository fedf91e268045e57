package usage

import (
	"context"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// getBilledBytes is a method of the root tablet. It answers from the latest periodic measurement.
const getBilledBytes tablet.Method[bucketName, billedBytes] = "usage.GetBilledBytes"

type bucketName struct{ Customer, Bucket string }

type billedBytes struct{ CustomerBytes, BucketBytes int64 }

func (ledger *ledger) getBilledBytes(ctx context.Context, name bucketName) (billed billedBytes, err error) {
	request := StorageRequest{Customer: name.Customer, AcceptsCached: true}
	storage, err := ledger.getStorage(ctx, request)
	if err == nil && storage.Gap != "" {
		request.AcceptsCached = false
		storage, err = ledger.getStorage(ctx, request)
	}
	if err == nil && storage.Gap != "" {
		err = errkind.Unavailable.Errorf("the usage is not known yet")
	}
	for _, bucket := range storage.Buckets {
		billed.CustomerBytes += bucket.Usage.GetBilledBytes()
		if bucket.Name == name.Bucket {
			billed.BucketBytes = bucket.Usage.GetBilledBytes()
		}
	}
	return billed, err
}

// GetCapacity returns the bytes that a bucket uses, and the rest of its customer's quota. Without a quota the rest is
// the cluster's free space in its default profile.
func GetCapacity(
	ctx context.Context, client *mapclient.Client, customer access.Customer, bucket string,
) (usedBytes, availableBytes int64, err error) {
	billed, err := getBilledBytes.Call(ctx, client.Router, metadata.RootTablet, bucketName{customer.Name, bucket})
	if customer.QuotaBytes > 0 {
		return billed.BucketBytes, max(customer.QuotaBytes-billed.CustomerBytes, 0), err
	}
	clusterMap := client.GetMap()
	for _, node := range clusterMap.ListNodes(cluster.Node.IsUpStorage) {
		availableBytes += node.FreeBytes
	}
	profile := clusterMap.Settings.DefaultProfile
	stripeCount := availableBytes / int64(profile.DataCount+profile.ParityCount)
	return billed.BucketBytes, stripeCount * int64(profile.DataCount), err
}
