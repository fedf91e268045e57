package bucketmeta

import (
	"context"

	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// changeDirectory maintains transferTable, hashedTable and the count of ranges.
func changeDirectory(
	transaction *tablet.Transaction, name string, id BucketID, change func(*Bucket) error,
) (Bucket, error) {
	bucket, err := getBucketWithID(transaction, name, id)
	if err != nil {
		return bucket, err
	}
	previousCount := bucket.Directory.countRanges()
	if err := change(&bucket); err != nil {
		return bucket, err
	}
	bucketTable.Put(transaction, []byte(name), bucket)
	addRangeCount(transaction, bucket.Directory.countRanges()-previousCount)
	setIndexEntry(transaction, transferTable, name, bucket.Directory.IsBusy())
	setIndexEntry(transaction, hashedTable, name, bucket.Directory.IsHashed())
	return bucket, nil
}

func setIndexEntry(transaction *tablet.Transaction, index table.Table[struct{}], name string, isListed bool) {
	if isListed {
		index.Put(transaction, []byte(name), struct{}{})
	} else {
		index.Delete(transaction, []byte(name))
	}
}

func addRangeCount(transaction *tablet.Transaction, delta int) {
	if delta != 0 {
		transaction.Add(rangeCountTable.NewKey(nil), int64(delta))
	}
}

// ReadRangeCount returns the number of ranges of all buckets, without the hashed ones.
func ReadRangeCount(root tablet.Reader) (int64, error) {
	counter, _, err := root.Get(rangeCountTable.NewKey(nil))
	return tablet.DecodeCounter(counter), err
}

// ReadBusyBucketNames returns the buckets whose directory IsBusy.
func ReadBusyBucketNames(root tablet.Reader) ([]string, error) { return readNames(root, transferTable) }

func readNames(root tablet.Reader, index table.Table[struct{}]) (names []string, err error) {
	err = index.Scan(root, table.Span{}, func(row table.Row[struct{}]) (bool, error) {
		names = append(names, string(row.Key))
		return true, nil
	})
	return names, err
}

// ReadTransfers returns the records of the buckets whose directory IsBusy.
func ReadTransfers(root tablet.Reader) ([]Bucket, error) {
	names, err := ReadBusyBucketNames(root)
	buckets := make([]Bucket, len(names))
	for index, name := range names {
		if buckets[index], err = ReadBucket(root, name); err != nil {
			return nil, err
		}
	}
	return buckets, err
}

func getBucketByID(root tablet.Reader, id BucketID) (Bucket, error) {
	if err := requireBucketIndexes(root); err != nil {
		return Bucket{}, err
	}
	name, _, err := bucketNameTable.Get(root, id[:])
	if err != nil {
		return Bucket{}, err
	}
	bucket, err := getBucketWithID(root, name, id)
	bucket.Configuration = Configuration{}
	return bucket, err
}

// ReadHashedBucketNames returns the buckets whose directory IsHashed, except those that only ListOldBuckets finds.
func ReadHashedBucketNames(root tablet.Reader) ([]string, error) { return readNames(root, hashedTable) }

// ListOldBuckets returns the names of the buckets of earlier releases that have had no transfer yet.
func ListOldBuckets(ctx context.Context, root *tablet.Leader) (names []string, err error) {
	err = table.ScanPages(ctx, root, bucketTable, func(rows []table.Row[Bucket]) (bool, error) {
		for _, row := range rows {
			if len(row.Record.Directory.Ranges) == 0 {
				names = append(names, row.Record.Name)
			}
		}
		return true, nil
	})
	return names, err
}

// FindRunningBatch is a method of the root. It returns the name of a bucket with records in two tablets, or "".
const FindRunningBatch tablet.Method[struct{}, string] = "metadata.FindRunningBatch"

func findRunningBatch(reader tablet.Reader, _ struct{}) (name string, err error) {
	buckets, err := ReadTransfers(reader)
	for _, bucket := range buckets {
		if bucket.Directory.HasOpenBatch() {
			return bucket.Name, nil
		}
	}
	return "", err
}
