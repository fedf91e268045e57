package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/minio/minio-go/v7"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

const bucketConcurrency = 16

// bucketSet assigns each key to a bucket by its hash. Bucket number n, counted from 1, gets a share proportional to
// 1/n.
type bucketSet struct {
	names  []string
	shares zipfDistribution
}

// newBucketSet names the first bucket firstName, and appends its number for each further one.
func newBucketSet(firstName string, bucketCount int) *bucketSet {
	buckets := &bucketSet{names: []string{firstName}, shares: newZipfDistribution(max(1, bucketCount), 1)}
	for number := 2; number <= bucketCount; number++ {
		buckets.names = append(buckets.names, fmt.Sprintf("%s-%d", firstName, number))
	}
	return buckets
}

func (buckets *bucketSet) selectBucket(key string) string {
	return buckets.names[buckets.shares.findRank(float64(xxh3.HashString(key))/math.MaxUint64)]
}

// EnsureBucket creates those of the target's buckets that do not exist. It tries each endpoint once for each.
func (client *Client) EnsureBucket(ctx context.Context) error {
	creations, ctx := errgroup.WithContext(ctx)
	creations.SetLimit(bucketConcurrency)
	for index, name := range client.gateways[0].buckets.names {
		if ctx.Err() != nil {
			break
		}
		creations.Go(func() error {
			var failures []error
			first := index % len(client.gateways)
			for _, gateway := range slices.Concat(client.gateways[first:], client.gateways[:first]) {
				err := gateway.ensureBucket(ctx, name)
				if err == nil {
					return nil
				}
				failures = append(failures, fmt.Errorf("create bucket %q through %s: %w", name, gateway.endpoint, err))
			}
			return errors.Join(failures...)
		})
	}
	return creations.Wait()
}

func (gateway gateway) ensureBucket(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, gateway.timeout)
	defer cancel()
	if exists, _ := gateway.core.BucketExists(ctx, name); exists { // The error of MakeBucket has more detail.
		return nil
	}
	err := gateway.core.MakeBucket(ctx, name, minio.MakeBucketOptions{})
	if minio.ToErrorResponse(err).Code == minio.BucketAlreadyOwnedByYou {
		return nil
	}
	return err
}
