package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/pflag"

	"restripe/internal/config"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
)

const (
	maxBenchConcurrency = 65536
	maxBenchBucketCount = 1_000_000
)

// benchFlags are the flags of all bench commands.
type benchFlags struct {
	target            workload.Target
	clusterPath       string
	shouldSignPayload bool
	dataSet           workload.DataSet
	batch             workload.BatchOptions
	isJSON            *bool
}

func addBenchFlags(flags *pflag.FlagSet, defaultConcurrency int, concurrencyUsage string) *benchFlags {
	options := &benchFlags{isJSON: addJSONFlag(flags)}
	flags.StringSliceVar(&options.target.Endpoints, "endpoints", nil,
		"comma-separated `URLs`; the keys are $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, and a private CA is "+
			"$AWS_CA_BUNDLE")
	flags.StringVar(&options.clusterPath, "cluster", "",
		"`DIR/cluster.json` of a local cluster, which has the keys and the default endpoints")
	flags.StringVar(&options.target.Bucket, "bucket", "bench", "`name` of the bucket")
	flags.IntVar(&options.target.BucketCount, "buckets", 1,
		"number of buckets; bucket n is named BUCKET-n, and has 1/n of the keys of the first")
	flags.DurationVar(&options.target.RequestTimeout, "request-timeout", 30*time.Second,
		"time limit of a request, and of each further 16 MiB of its response")
	flags.BoolVar(&options.shouldSignPayload, "sign-payload", false, "sign the content of every upload with SHA-256")
	flags.IntVar(&options.batch.Concurrency, "concurrency", defaultConcurrency, concurrencyUsage)

	dataSet := &options.dataSet
	dataSet.Sizes = workload.SizeMix{{Min: 1 << 20, Max: 1 << 20, Weight: 1}}
	flags.Var(parsedValue[workload.SizeMix]{&dataSet.Sizes, workload.ParseSizeMix, "sizes"}, "size",
		"object size, or a mix of MIN[-MAX][:WEIGHT] such as 4KiB:90,64KiB-512KiB:9,1GiB")
	flags.IntVar(&dataSet.Count, "count", 0, "number of objects in the data set")
	flags.Var((*config.Size)(&dataSet.TotalSize), "total", "size of the data set, as an alternative to --count")
	flags.StringVar(&dataSet.KeyPrefix, "prefix", "data/", "key `prefix` of the data set")
	allowEmptyValue(flags, "prefix")
	flags.Uint32Var(&dataSet.Seed, "seed", 1, "determines the sizes and the content of the data set")
	flags.Var((*config.Fraction)(&dataSet.DeletedFraction), "deleted", "share of the data set that is deleted")
	flags.Lookup("deleted").DefValue = ""
	return options
}

func (options *benchFlags) addRetryFlag(flags *pflag.FlagSet, usage string) {
	flags.DurationVar(&options.batch.RetryTimeout, "retry-timeout", time.Minute, usage)
}

// newClient uses defaultSigning unless --sign-payload is set.
func (options *benchFlags) newClient(defaultSigning workload.PayloadSigning) (*workload.Client, error) {
	switch {
	case options.batch.Concurrency < 1 || options.batch.Concurrency > maxBenchConcurrency:
		return nil, fmt.Errorf("--concurrency %d must be from 1 to %d", options.batch.Concurrency, maxBenchConcurrency)
	case options.target.BucketCount < 1 || options.target.BucketCount > maxBenchBucketCount:
		return nil, fmt.Errorf("--buckets %d must be from 1 to %d", options.target.BucketCount, maxBenchBucketCount)
	case options.target.RequestTimeout <= 0:
		return nil, fmt.Errorf("--request-timeout %s must be positive", options.target.RequestTimeout)
	case options.batch.RetryTimeout < 0:
		return nil, fmt.Errorf("--retry-timeout %s must not be negative", options.batch.RetryTimeout)
	}
	if err := options.resolveTarget(); err != nil {
		return nil, err
	}
	options.target.PayloadSigning = defaultSigning
	if options.shouldSignPayload {
		options.target.PayloadSigning = workload.SignEveryPayload
	}
	return workload.NewClient(options.target)
}

func (options *benchFlags) resolveTarget() error {
	target := &options.target
	if options.clusterPath == "" {
		target.AccessKey, target.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
		target.CAFile = os.Getenv("AWS_CA_BUNDLE")
		target.Region = cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
		switch {
		case len(target.Endpoints) == 0:
			return errors.New("no S3 endpoint: pass --endpoints URL or --cluster DIR/cluster.json")
		case target.AccessKey == "" || target.SecretKey == "":
			return errors.New("no S3 keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --cluster " +
				"DIR/cluster.json")
		}
		return nil
	}
	directory := options.clusterPath
	if filepath.Base(directory) == "cluster.json" {
		directory = filepath.Dir(directory)
	}
	manifest, err := devcluster.ReadManifest(directory)
	if err != nil {
		return err
	}
	target.AccessKey, target.SecretKey, target.CAFile = manifest.AccessKey, manifest.SecretKey, manifest.CAFile
	if len(target.Endpoints) == 0 {
		target.Endpoints = manifest.S3Endpoints
	}
	return nil
}

func (options *benchFlags) listObjects(isRequired bool) (live, deleted []workload.Object, err error) {
	if isRequired && options.dataSet.Count == 0 && options.dataSet.TotalSize == 0 {
		return nil, nil, errors.New("no data set: pass --count N or --total SIZE")
	}
	return options.dataSet.ListObjects()
}
