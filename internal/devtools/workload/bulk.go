package workload

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
)

const bulkConcurrency = 6

// NewObjects returns one object for each of sizes, with keys that start with keyPrefix.
func NewObjects(keyPrefix string, sizes []int64) []Object {
	objects := make([]Object, len(sizes))
	for index, size := range sizes {
		objects[index] = Object{Key: fmt.Sprintf("%s%06d", keyPrefix, index), Version: uint64(index + 1), Size: size}
	}
	return objects
}

// PutObjects uploads objects concurrently through all gateways, and stops at the first error.
func (client *Client) PutObjects(ctx context.Context, objects []Object) error {
	return client.processObjects(ctx, "put", objects, gateway.putObject)
}

// DeleteObjects deletes the keys of objects.
func (client *Client) DeleteObjects(ctx context.Context, objects []Object) error {
	return client.processObjects(ctx, "delete", objects,
		func(gateway gateway, ctx context.Context, object Object) error {
			return gateway.deleteObject(ctx, object.Key)
		})
}

// VerifyObjects reads every byte of objects, which must be the current versions of their keys.
func (client *Client) VerifyObjects(ctx context.Context, objects []Object) error {
	return client.VerifyRanges(ctx, objects, []Range{{}})
}

// VerifyRanges reads, of every object, each of byteRanges that starts within it. The zero Range is the whole object.
func (client *Client) VerifyRanges(ctx context.Context, objects []Object, byteRanges []Range) error {
	return client.processObjects(ctx, "get", objects, func(gateway gateway, ctx context.Context, object Object) error {
		for _, byteRange := range byteRanges {
			if byteRange != (Range{}) && byteRange.Offset >= object.Size {
				continue
			}
			if _, err := gateway.verifyObject(ctx, object, byteRange); err != nil {
				return err
			}
		}
		return nil
	})
}

func (client *Client) processObjects(
	ctx context.Context, operationName string, objects []Object, process func(gateway, context.Context, Object) error,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	for index, object := range objects {
		if groupContext.Err() != nil {
			break
		}
		gateway := client.gateways[index%len(client.gateways)]
		group.Go(func() error {
			if err := process(gateway, groupContext, object); err != nil {
				return fmt.Errorf("%s %q (%d bytes) through %s: %w", operationName, object.Key, object.Size,
					gateway.endpoint, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
