package test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/sse"
	"github.com/minio/minio-go/v7/pkg/tags"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/cluster/usage"
	"restripe/internal/config"
	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
)

const (
	featureCustomer = "acme"
	// rangeBucket has two key ranges, and slotBucket has hash slots on both tablets.
	rangeBucket = "key-ranges"
	slotBucket  = "hash-slots"
	uploadKey   = "unfinished"
	// sseCustomerKeyPrefix starts the keys of the objects that need sseCustomerKey.
	sseCustomerKeyPrefix = "sse-c"
	sseCustomerKey       = "test-only-key-of-the-fixture-000"
)

// fixtureFeatures is what clients and administrators see of the formats that level 4 has added.
type fixtureFeatures struct {
	// Keys has the keys of featureCustomer by name: "full", "prefix" and "revoked".
	Keys map[string]customerKeyPair
	// Descriptions has one line for each object, unfinished part and bucket of featureCustomer.
	Descriptions []string
	// Reports has the JSON output of each command line.
	Reports map[string]string
	// UsageDay is the UTC date of the stored activity.
	UsageDay time.Time
	Usage    string
}

type customerKeyPair struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

func (cluster *fixtureCluster) newFeatureClient(features *fixtureFeatures, keyName string) *minio.Core {
	return cluster.newS3Client(features.Keys[keyName].AccessKey, features.Keys[keyName].SecretKey)
}

func (cluster *fixtureCluster) runCommandLine(commandLine string) string {
	cluster.t.Helper()
	return cluster.runAdminCommand(strings.Fields(commandLine)...)
}

func (cluster *fixtureCluster) createFeatures() *fixtureFeatures {
	t := cluster.t
	// The second master key replaces the first, under which the keys and secrets were wrapped.
	for _, commandLine := range []string{
		"encryption add-master-key", "encryption activate", "encryption create-key billing",
		"encryption add-master-key", "encryption activate",
		"credentials issue viewer --role monitor", "credentials issue former --role keys", "credentials revoke former",
		"key create --customer suspended", "customer suspend suspended",
	} {
		cluster.runCommandLine(commandLine)
	}
	features := &fixtureFeatures{Keys: map[string]customerKeyPair{}}
	for name, flags := range map[string]string{
		"full": "", "prefix": "--rights read --prefix sse-s3 --expires 1000000h", "revoked": "",
	} {
		output := cluster.runCommandLine("key create --json --customer " + featureCustomer + " " + flags)
		features.Keys[name] = decodeJSON[customerKeyPair](t, output)
	}
	cluster.runAdminCommand("key", "revoke", features.Keys["revoked"].AccessKey)
	cluster.runCommandLine("customer set " + featureCustomer + " --quota 1TiB --request-rate 100000 --bandwidth 10Gbit")

	client := cluster.newFeatureClient(features, "full")
	putFeatureObjects(t, client, rangeBucket)
	putFeatureObjects(t, client, slotBucket)
	// The contents of the keys that move stay in their home tablet.
	mapClient := newMapClient(t, cluster.adminConfigPath)
	defer mapClient.RPC.Close()
	require.NoError(t, rangestest.SpreadBucket(t.Context(), mapClient, slotBucket))
	bucket, err := bucketmeta.GetBucket.Call(t.Context(), mapClient.Router, metadata.RootTablet, rangeBucket)
	require.NoError(t, err)
	// The object tablets are 1 and 2.
	_, err = bucketmeta.BeginTransfer.Call(t.Context(), mapClient.Router, metadata.RootTablet,
		bucketmeta.TransferRequest{
			Name: rangeBucket, ID: bucket.ID, Keys: keyspace.KeyRange{Start: "sse-kms"},
			Destination: 3 - bucket.SelectTablet(""), Reason: bucketmeta.LoadSplit,
		})
	require.NoError(t, err)
	waitUntil(t, "the transfer has ended", func() bool {
		bucket, err := bucketmeta.GetBucket.Call(t.Context(), mapClient.Router, metadata.RootTablet, rangeBucket)
		return err == nil && !bucket.Directory.IsBusy()
	})
	return features
}

// putFeatureObjects creates bucket with an object of each kind of encryption, and an unfinished upload.
func putFeatureObjects(t *testing.T, client *minio.Core, bucket string) {
	ctx := t.Context()
	require.NoError(t, client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	bucketTags, err := tags.MapToBucketTags(map[string]string{"team": "storage"})
	require.NoError(t, err)
	require.NoError(t, client.SetBucketTagging(ctx, bucket, bucketTags))
	putObject := func(key string, size int, options minio.PutObjectOptions) {
		_, err := client.Client.PutObject(ctx, bucket, key, bytes.NewReader(generateBytes(size)), int64(size), options)
		require.NoError(t, err, key)
	}
	startUpload := func(key string) (string, []minio.CompletePart) {
		uploadID, err := client.NewMultipartUpload(ctx, bucket, key, minio.PutObjectOptions{})
		require.NoError(t, err)
		part, err := client.PutObjectPart(ctx, bucket, key, uploadID, 1, bytes.NewReader(generateBytes(700)), 700,
			minio.PutObjectPartOptions{})
		require.NoError(t, err)
		return uploadID, []minio.CompletePart{{PartNumber: 1, ETag: part.ETag}}
	}
	putObject("plain", 300, minio.PutObjectOptions{StorageClass: "STANDARD_IA"})
	// Ciphertext does not compress, so only one object has a second segment.
	putObject("sse-s3", 17000, minio.PutObjectOptions{ServerSideEncryption: encrypt.NewSSE()})
	putObject("sse-kms", 500, minio.PutObjectOptions{ServerSideEncryption: newKMSEncryption(t, "billing")})
	putObject(sseCustomerKeyPrefix, 600, minio.PutObjectOptions{
		ServerSideEncryption: newCustomerEncryption(t, []byte(sseCustomerKey)),
	})
	require.NoError(t, client.SetBucketEncryption(ctx, bucket, sse.NewConfigurationSSEKMS("billing")))
	uploadID, parts := startUpload("multipart")
	_, err = client.CompleteMultipartUpload(ctx, bucket, "multipart", uploadID, parts, minio.PutObjectOptions{})
	require.NoError(t, err)
	startUpload(uploadKey)
}

func describeFeatureBuckets(t *testing.T, client *minio.Core) (lines []string) {
	ctx := t.Context()
	addLine := func(fields ...any) { lines = append(lines, fmt.Sprintln(fields...)) }
	for _, bucket := range []string{rangeBucket, slotBucket} {
		bucketTags, err := client.GetBucketTagging(ctx, bucket)
		require.NoError(t, err)
		encryption, err := client.GetBucketEncryption(ctx, bucket)
		require.NoError(t, err)
		addLine(bucket, bucketTags, encryption.Rules[0].Apply.SSEAlgorithm, encryption.Rules[0].Apply.KmsMasterKeyID)
		for entry := range client.Client.ListObjects(ctx, bucket, minio.ListObjectsOptions{Recursive: true}) {
			require.NoError(t, entry.Err)
			var options minio.GetObjectOptions
			if strings.HasPrefix(entry.Key, sseCustomerKeyPrefix) {
				options.ServerSideEncryption = newCustomerEncryption(t, []byte(sseCustomerKey))
			}
			body, _, header, err := client.GetObject(ctx, bucket, entry.Key, options)
			require.NoError(t, err, entry.Key)
			content, err := io.ReadAll(body)
			require.NoError(t, errors.Join(err, body.Close()))
			addLine(bucket, entry.Key, entry.ETag, entry.StorageClass, describeEncryption(header),
				sha256.Sum256(content))
		}
		uploads, err := client.ListMultipartUploads(ctx, bucket, "", "", "", "", 1000)
		require.NoError(t, err)
		for _, upload := range uploads.Uploads {
			parts, err := client.ListObjectParts(ctx, bucket, upload.Key, upload.UploadID, 0, 1000)
			require.NoError(t, err)
			addLine(bucket, upload.Key, upload.UploadID, parts.ObjectParts[0].ETag, parts.ObjectParts[0].Size)
		}
	}
	return lines
}

func (cluster *fixtureCluster) getFeatureUsage(day time.Time) *customeradmin.CustomerUsage {
	date := day.Format(time.DateOnly)
	output := cluster.runAdminCommand("usage", "--customer", featureCustomer, "--from", date, "--to", date, "--json",
		"--timeout", "3m")
	return decodeJSON[customeradmin.UsageReport](cluster.t, output).Customers[0]
}

// describeWrites omits the counters that the reads of a verification raise.
func describeWrites(report *customeradmin.CustomerUsage) string {
	return fmt.Sprintf("%d write requests with %d bytes", report.WriteRequestCount, report.IngressBytes)
}

func (cluster *fixtureCluster) recordFeatures(features *fixtureFeatures) {
	t := cluster.t
	features.Descriptions = describeFeatureBuckets(t, cluster.newFeatureClient(features, "full"))
	require.Len(t, features.Descriptions, 14)
	features.UsageDay = time.Now().UTC()
	// The reads follow all writes, and a gateway reports its counters together.
	waitUntil(t, "the root has stored the activity", func() bool {
		return cluster.getFeatureUsage(features.UsageDay).EgressBytes > 0
	})
	features.Usage = describeWrites(cluster.getFeatureUsage(features.UsageDay))
	features.Reports = map[string]string{}
	for _, commandLine := range []string{
		"audit", "key list", "customer show " + featureCustomer, "customer show suspended", "encryption status",
	} {
		features.Reports[commandLine] = cluster.runCommandLine(commandLine + " --json")
	}
	recordReport := func(commandLine string, document any) {
		encoded, err := json.Marshal(document)
		require.NoError(t, err)
		features.Reports[commandLine] = string(encoded)
	}
	// A test that gives a node further roles replaces its certificate.
	certificates := decodeJSON[[]map[string]any](t, cluster.runCommandLine("credentials list --json"))
	recordReport("credentials list", slices.DeleteFunc(certificates, func(certificate map[string]any) bool {
		return strings.Contains(fmt.Sprint(certificate["roles"]), "storage")
	}))
	// The figures of the paused wave still change.
	waves := decodeJSON[struct{ Waves []map[string]any }](t, cluster.runCommandLine("convert history --json")).Waves
	require.Len(t, waves, 2)
	require.Equal(t, waveadmin.ConversionFinished, waves[1]["state"])
	recordReport("convert history", map[string]any{"waves": waves[1:]})
}

// verifyFeatures changes nothing.
func (cluster *fixtureCluster) verifyFeatures(features *fixtureFeatures) {
	t, ctx := cluster.t, cluster.t.Context()
	client := cluster.newFeatureClient(features, "full")
	require.Equal(t, features.Descriptions, describeFeatureBuckets(t, client))
	requireExactUsage(t, cluster.runAdminCommand, featureCustomer, client)
	// The root deletes older activity. TestStoredSchemasRemainReadable still covers its record.
	if time.Since(features.UsageDay) < (usage.RetentionDays-2)*24*time.Hour {
		require.Equal(t, features.Usage, describeWrites(cluster.getFeatureUsage(features.UsageDay)))
	}
	for commandLine, output := range features.Reports {
		actual := cluster.runCommandLine(commandLine + " --json")
		require.NoError(t, checkJSONSubset(decodeJSON[any](t, output), decodeJSON[any](t, actual)), "%s printed %s",
			commandLine, actual)
	}

	readObject := func(keyName, key string) string {
		body, _, _, err := cluster.newFeatureClient(features, keyName).GetObject(ctx, rangeBucket, key,
			minio.GetObjectOptions{})
		if err != nil {
			return getErrorCode(err)
		}
		require.NoError(t, body.Close())
		return "OK"
	}
	require.Equal(t, "OK", readObject("prefix", "sse-s3"))
	require.Equal(t, "AccessDenied", readObject("prefix", "plain"))
	require.Equal(t, "InvalidAccessKeyId", readObject("revoked", "plain"))

	runAsAdministrator := func(name string, arguments ...string) (stderr string, err error) {
		directory := filepath.Join(filepath.Dir(cluster.adminConfigPath), "administrators")
		path := filepath.Join(t.TempDir(), "admin.yaml")
		settings := config.Admin{
			Seeds: cluster.nodes[0].Seeds, CredentialsFile: config.GetCredentialsPath(directory, name),
		}
		require.NoError(t, config.WriteFile(path, settings))
		_, stderr, err = captureOutput(newCommand(t, []string{"RESTRIPE_CONFIG=" + path}, executable, arguments...))
		return stderr, err
	}
	stderr, err := runAsAdministrator("viewer", "settings")
	require.NoError(t, err, stderr)
	stderr, err = runAsAdministrator("former", "settings")
	require.Error(t, err)
	require.Contains(t, stderr, "revoked")

	mapClient := newMapClient(t, cluster.adminConfigPath)
	defer mapClient.RPC.Close()
	getRanges := func(name string) []bucketmeta.Range {
		bucket, err := bucketmeta.GetBucket.Call(ctx, mapClient.Router, metadata.RootTablet, name)
		require.NoError(t, err)
		return bucket.Directory.Ranges
	}
	require.Len(t, getRanges(rangeBucket), 2)
	require.True(t, getRanges(slotBucket)[0].IsHashed())
}

// checkJSONSubset fails unless actual has every field and element of expected. A later release may print more.
func checkJSONSubset(expected, actual any) error {
	switch expected := expected.(type) {
	case map[string]any:
		fields, _ := actual.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(expected)) {
			if err := checkJSONSubset(expected[name], fields[name]); err != nil {
				return fmt.Errorf("field %s: %w", name, err)
			}
		}
	case []any:
		elements, _ := actual.([]any)
		for _, element := range expected {
			if !slices.ContainsFunc(elements, func(candidate any) bool {
				return checkJSONSubset(element, candidate) == nil
			}) {
				return fmt.Errorf("element %v is missing", element)
			}
		}
	default:
		if expected != actual {
			return fmt.Errorf("value is %v, expected %v", actual, expected)
		}
	}
	return nil
}
