package test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/sse"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/backup"
	"restripe/internal/admin/dataadmin"
	"restripe/internal/admin/keyadmin"
	"restripe/internal/base/keyring"
	"restripe/internal/config"
)

const (
	encryptedBucket = "encrypted"
	algorithmHeader = "X-Amz-Server-Side-Encryption"
	keyIDHeader     = algorithmHeader + "-Aws-Kms-Key-Id"
)

// encryptionRun holds the objects of a test. Each consists of repetitions of marker, except for the unencrypted ones.
type encryptionRun struct {
	*testCluster
	key           customerKey
	marker        string
	customerKey   []byte
	masterKeyPath string
	objects       map[string]encryptedObject
}

type encryptedObject struct {
	content []byte
	// readKey is nil unless the object needs a customer-provided key.
	readKey encrypt.ServerSide
	// headers is the result of describeEncryption.
	headers string
}

// encryptionMode is a way to request an encryption, and the response headers that confirm it.
type encryptionMode struct {
	name    string
	option  encrypt.ServerSide
	headers string
}

func (mode encryptionMode) getReadKey() encrypt.ServerSide {
	if mode.option != nil && mode.option.Type() == encrypt.SSEC {
		return mode.option
	}
	return nil
}

func (run *encryptionRun) generateContent(size int) (content []byte) {
	for len(content) < size {
		content = fmt.Append(content, run.marker, len(content))
	}
	return content[:size]
}

func (run *encryptionRun) putObject(client *minio.Core, key string, size int, mode encryptionMode) {
	content := run.generateContent(size)
	_, err := client.Client.PutObject(run.t.Context(), encryptedBucket, key, bytes.NewReader(content), int64(size),
		minio.PutObjectOptions{ServerSideEncryption: mode.option, PartSize: 5 * mebibyte})
	require.NoError(run.t, err, key)
	run.objects[key] = encryptedObject{content, mode.getReadKey(), mode.headers}
}

func (run *encryptionRun) copyObject(source, target string, mode encryptionMode) {
	original := run.objects[source]
	_, err := run.key.gateways[0].Client.CopyObject(run.t.Context(),
		minio.CopyDestOptions{Bucket: encryptedBucket, Object: target, Encryption: mode.option, ReplaceMetadata: true},
		minio.CopySrcOptions{Bucket: encryptedBucket, Object: source, Encryption: encrypt.SSECopy(original.readKey)})
	require.NoError(run.t, err, "%s to %s", source, target)
	run.objects[target] = encryptedObject{original.content, mode.getReadKey(), mode.headers}
}

func (run *encryptionRun) verifyEncryptedObjects() {
	for key, expected := range run.objects {
		for index, start := range []int{0, len(expected.content) / 3} {
			options := minio.GetObjectOptions{ServerSideEncryption: expected.readKey}
			if start > 0 {
				require.NoError(run.t, options.SetRange(int64(start), 0))
			}
			body, _, header, err := run.key.gateways[1+index].GetObject(run.t.Context(), encryptedBucket, key, options)
			require.NoError(run.t, err, key)
			content, err := io.ReadAll(body)
			require.NoError(run.t, err, key)
			require.NoError(run.t, body.Close())
			require.True(run.t, bytes.Equal(expected.content[start:], content), "%s from offset %d", key, start)
			require.Equal(run.t, expected.headers, describeEncryption(header), key)
		}
	}
}

// findTexts returns those of texts that occur in a file under one of directories.
func findTexts(t *testing.T, directories []string, texts ...string) (found []string) {
	for _, directory := range directories {
		for _, file := range listFiles(t, directory) {
			content, err := os.ReadFile(file.path)
			require.True(t, err == nil || os.IsNotExist(err), "%v", err)
			for _, text := range texts {
				if !slices.Contains(found, text) && bytes.Contains(content, []byte(text)) {
					found = append(found, text)
				}
			}
		}
	}
	return found
}

func TestEncryption(t *testing.T) {
	cluster := startCluster(t, "--tls")
	run := &encryptionRun{
		testCluster: cluster, key: cluster.createKey("alice"), objects: map[string]encryptedObject{},
		marker: rand.Text(), customerKey: []byte((rand.Text() + rand.Text())[:32]),
		masterKeyPath: filepath.Join(cluster.directory, "credentials", config.MasterKeyFileName),
	}
	require.NoError(t, run.key.gateways[0].MakeBucket(t.Context(), encryptedBucket, minio.MakeBucketOptions{}))
	cluster.runAdminCommand("encryption", "create-key", "archive")
	modes := []encryptionMode{
		{"s3", encrypt.NewSSE(), "AES256"},
		{"kms", newKMSEncryption(t, "arn:aws:kms:us-east-1:1:alias/archive"), "aws:kms archive"},
		{"customer", newCustomerEncryption(t, run.customerKey), "AES256"},
	}
	run.checkWritesAndCopies(modes)
	run.checkRefusals()
	run.checkDefaults()
	run.checkDefaultOfDeletedBucket()
	run.checkRowRanges(fmt.Sprint("s3/", 5*mebibyte+3000))
	run.checkAWSCommands()
	run.checkUsage()
	firstBackup := run.checkDisksAndBackup()
	run.checkRotation(firstBackup, modes)
	run.checkLostMasterKey()
}

func (run *encryptionRun) checkWritesAndCopies(modes []encryptionMode) {
	for _, mode := range modes {
		for _, size := range []int{0, 3000, 5*mebibyte + 3000} {
			run.putObject(run.key.gateways[0], fmt.Sprint(mode.name, "/", size), size, mode)
		}
		for _, target := range modes {
			key := mode.name + "/to-" + target.name
			run.copyObject(mode.name+"/3000", key, target)
			run.copyObject(mode.name+"/3000", key+"-itself", mode)
			run.copyObject(key+"-itself", key+"-itself", target)
		}
	}
	// A change of metadata decrypts nothing, and a new customer-provided key replaces the old one.
	run.copyObject("kms/3000", "kms/3000", encryptionMode{headers: "aws:kms archive"})
	newKey := encryptionMode{option: newCustomerEncryption(run.t, make([]byte, 32)), headers: "AES256"}
	run.copyObject("s3/to-customer", "s3/to-customer", newKey)
	run.verifyEncryptedObjects()
}

// F820 and F830.
func (run *encryptionRun) checkDefaultOfDeletedBucket() {
	const bucket = "recreated"
	t, ctx, first, second := run.t, run.t.Context(), run.key.gateways[0], run.key.gateways[1]
	require.NoError(t, first.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	for _, keyID := range []string{"arn:aws:kms:us-east-1:1:key/archive", "arn:aws:kms:archive"} {
		configuration := sse.NewConfigurationSSEKMS(keyID)
		require.NoError(t, first.SetBucketEncryption(ctx, bucket, configuration))
		stored, err := second.GetBucketEncryption(ctx, bucket)
		require.NoError(t, err)
		require.Equal(t, configuration.Rules, stored.Rules)
	}
	require.NoError(t, first.RemoveBucket(ctx, bucket))
	require.NoError(t, first.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	// The client cannot repeat a request whose body is no io.Seeker.
	body := io.MultiReader(strings.NewReader("x"))
	require.NoError(t, keepError(second.PutObject(ctx, bucket, "key", body, 1, "", "", minio.PutObjectOptions{})))
	require.NoError(t, second.RemoveObject(ctx, bucket, "key", minio.RemoveObjectOptions{}))
	require.NoError(t, second.RemoveBucket(ctx, bucket))
}

// F818.
func (run *encryptionRun) checkRowRanges(key string) {
	output := run.runAdminCommand("object", "locate", encryptedBucket, key, "--json")
	var endOffset int64
	for _, row := range decodeJSON[dataadmin.ObjectLocation](run.t, output).Rows {
		require.Equal(run.t, endOffset, row.Offset)
		endOffset += row.Length
	}
	require.EqualValues(run.t, len(run.objects[key].content), endOffset)
}

func (run *encryptionRun) checkRefusals() {
	t, ctx, client := run.t, run.t.Context(), run.key.gateways[0]
	wrongKey := newCustomerEncryption(t, make([]byte, 32))
	read := func(key string, option encrypt.ServerSide) error {
		_, _, _, err := client.GetObject(ctx, encryptedBucket, key,
			minio.GetObjectOptions{ServerSideEncryption: option})
		return err
	}
	uploadPart := func(uploadOption, partOption encrypt.ServerSide) error {
		id, err := client.NewMultipartUpload(ctx, encryptedBucket, "upload",
			minio.PutObjectOptions{ServerSideEncryption: uploadOption})
		require.NoError(t, err)
		return keepError(client.PutObjectPart(ctx, encryptedBucket, "upload", id, 1, strings.NewReader("x"), 1,
			minio.PutObjectPartOptions{SSE: partOption}))
	}
	copyWithoutKey := keepError(client.Client.CopyObject(ctx,
		minio.CopyDestOptions{Bucket: encryptedBucket, Object: "customer/3000", ReplaceMetadata: true},
		minio.CopySrcOptions{Bucket: encryptedBucket, Object: "customer/3000"}))
	unknownKey := minio.PutObjectOptions{ServerSideEncryption: newKMSEncryption(t, "unknown")}
	customerKey := newCustomerEncryption(t, run.customerKey)
	for expectedCode, errs := range map[string][]error{
		"InvalidArgument": {
			read("customer/3000", wrongKey), read("customer/0", wrongKey), uploadPart(customerKey, wrongKey),
		},
		"InvalidRequest": {
			read("customer/3000", nil), read("s3/3000", wrongKey), copyWithoutKey, uploadPart(customerKey, nil),
			uploadPart(nil, customerKey),
		},
		"KMS.NotFoundException": {
			keepError(client.Client.PutObject(ctx, encryptedBucket, "refused", strings.NewReader("x"), 1, unknownKey)),
			client.SetBucketEncryption(ctx, encryptedBucket, sse.NewConfigurationSSEKMS("unknown")),
		},
	} {
		for index, err := range errs {
			require.Equal(t, expectedCode, getErrorCode(err), "case %d: %v", index, err)
		}
	}
	_, err := client.StatObject(ctx, encryptedBucket, "customer/3000", minio.StatObjectOptions{})
	require.Equal(t, http.StatusBadRequest, minio.ToErrorResponse(err).StatusCode)
}

// checkDefaults changes each default through another gateway than the one that has cached the bucket, and writes next.
func (run *encryptionRun) checkDefaults() {
	t, ctx, writer, manager := run.t, run.t.Context(), run.key.gateways[0], run.key.gateways[1]
	run.runAdminCommand("encryption", "default", "AES256")
	run.putObject(writer, "cluster-default", 3000, encryptionMode{headers: "AES256"})
	require.NoError(t, manager.SetBucketEncryption(ctx, encryptedBucket, sse.NewConfigurationSSEKMS("archive")))
	run.runAdminCommand("encryption", "default", "none")
	run.putObject(writer, "bucket-default", 5*mebibyte+1, encryptionMode{headers: "aws:kms archive"})
	run.putObject(writer, "explicit", 3000, encryptionMode{option: encrypt.NewSSE(), headers: "AES256"})
	configuration, err := writer.GetBucketEncryption(ctx, encryptedBucket)
	require.NoError(t, err)
	require.Equal(t, sse.NewConfigurationSSEKMS("archive").Rules, configuration.Rules)
	require.NoError(t, manager.RemoveBucketEncryption(ctx, encryptedBucket))
	require.Equal(t, "ServerSideEncryptionConfigurationNotFoundError",
		getErrorCode(keepError(writer.GetBucketEncryption(ctx, encryptedBucket))))
	run.verifyEncryptedObjects()
}

// checkAWSCommands uploads, copies and downloads in parts.
func (run *encryptionRun) checkAWSCommands() {
	clients := listInstalledClients(run.t)
	index := slices.IndexFunc(clients, func(client backupClient) bool { return client.program == "aws" })
	if index < 0 {
		return
	}
	homeDirectory := run.t.TempDir()
	require.NoError(run.t, os.WriteFile(filepath.Join(homeDirectory, "file"), run.generateContent(9*mebibyte), 0o600))
	require.NoError(run.t, os.WriteFile(filepath.Join(homeDirectory, "key"), run.customerKey, 0o600))
	newClientRun(run.testCluster, clients[index], homeDirectory).runScript(run.t, `aws s3 mb s3://aws
		aws s3 cp ~/file s3://aws/customer --sse-c --sse-c-key fileb://$HOME/key
		aws s3 cp s3://aws/customer s3://aws/kms --sse-c-copy-source --sse-c-copy-source-key fileb://$HOME/key --sse aws:kms --sse-kms-key-id archive
		aws s3 cp s3://aws/kms restored
		cmp restored ~/file`)
}

func (run *encryptionRun) checkUsage() {
	type customerUsage struct {
		LogicalBytes int `json:"logical_bytes"`
	}
	expectedBytes := 0
	for _, object := range run.objects {
		expectedBytes += len(object.content)
	}
	waitUntil(run.t, "the usage counts plaintext", func() bool {
		output := run.runAdminCommand("usage", "--customer", "alice", "--json")
		return slices.Equal(decodeJSON[struct{ Customers []customerUsage }](run.t, output).Customers,
			[]customerUsage{{expectedBytes}})
	})
}

// checkDisksAndBackup returns a backup.
// An unencrypted object and an access key show that the search finds what is stored.
func (run *encryptionRun) checkDisksAndBackup() (backupDirectory string) {
	t, manifest, control := run.t, run.readManifest(), rand.Text()
	_, err := run.key.gateways[0].Client.PutObject(t.Context(), encryptedBucket, "unencrypted",
		strings.NewReader(control), int64(len(control)), minio.PutObjectOptions{})
	require.NoError(t, err)
	backupDirectory = filepath.Join(t.TempDir(), "backup")
	run.runAdminCommand("metadata", "backup", backupDirectory)
	masterKeys, err := os.ReadFile(run.masterKeyPath)
	require.NoError(t, err)
	fields := strings.Fields(string(masterKeys))
	secrets := []string{
		run.marker, string(run.customerKey), manifest.SecretKey, run.key.SecretKey, fields[len(fields)-1],
	}
	directories := []string{filepath.Join(run.directory, "logs")}
	for _, node := range manifest.Nodes {
		directories = append(directories, node.Directory)
	}
	require.ElementsMatch(t, []string{control, run.key.AccessKey},
		findTexts(t, directories, append(secrets, control, run.key.AccessKey)...))
	require.Equal(t, []string{run.key.AccessKey},
		findTexts(t, []string{backupDirectory}, append(secrets, run.key.AccessKey)...))
	return backupDirectory
}

// checkOtherWorkstation uses a master key file that the gateways do not share.
func (run *encryptionRun) checkOtherWorkstation() {
	t, directory := run.t, run.t.TempDir()
	adminConfig, err := config.LoadAdmin(run.readManifest().AdminConfig)
	require.NoError(t, err)
	adminConfig.MasterKeyFile = filepath.Join(directory, config.MasterKeyFileName)
	configPath := filepath.Join(directory, "admin.yaml")
	require.NoError(t, config.WriteFile(configPath, adminConfig))
	requireFailure(t, run.newAdminCommand("encryption", "add-master-key", "--config", configPath,
		"--master-key-is-lost"), "is not lost")
	masters, err := keyring.ReadMasterKeys(run.masterKeyPath)
	require.NoError(t, err)
	require.NoError(t, config.WriteMasterKeys(adminConfig.MasterKeyFile, masters))
	run.runAdminCommand("encryption", "add-master-key", "--config", configPath)
	requireFailure(t, run.newAdminCommand("encryption", "activate", "--config", configPath),
		"gateway n00 lacks master key")
}

// checkRotation ends with a restore that has only the new master key.
func (run *encryptionRun) checkRotation(firstBackup string, modes []encryptionMode) {
	t := run.t
	run.checkOtherWorkstation()
	run.runAdminCommand("encryption", "add-master-key")
	masters, err := keyring.ReadMasterKeys(run.masterKeyPath)
	require.NoError(t, err)
	require.NoError(t, config.WriteMasterKeys(run.masterKeyPath, masters[1:]))
	requireFailure(t, run.newAdminCommand("encryption", "activate"),
		fmt.Sprintf("master key %s is missing", masters[0]))
	require.NoError(t, config.WriteMasterKeys(run.masterKeyPath, masters))
	status := decodeJSON[keyadmin.EncryptionStatus](t, run.runAdminCommand("encryption", "activate", "--json"))
	require.Equal(t, masters[1].Fingerprint, status.MasterKey)
	require.NoError(t, config.WriteMasterKeys(run.masterKeyPath, masters[1:]))
	for _, mode := range modes {
		run.putObject(run.key.gateways[0], mode.name+"/rotated", 3000, mode)
	}
	run.runAdminCommand("gc", "--wait")

	secondBackup := filepath.Join(t.TempDir(), "backup")
	manifest := decodeJSON[backup.Manifest](t, run.runAdminCommand("metadata", "backup", secondBackup, "--json"))
	require.Equal(t, status.MasterKey, manifest.MasterKey)
	run.runAdminCommand("metadata", "verify", secondBackup)
	run.wipeMetadata()
	for _, command := range []string{"verify", "restore"} {
		requireFailure(t, run.newAdminCommand("metadata", command, firstBackup),
			fmt.Sprintf("master key %s is needed", masters[0]))
	}
	run.restoreMetadata(secondBackup)
	run.verifyEncryptedObjects()
}

func (run *encryptionRun) checkLostMasterKey() {
	t, manifest := run.t, run.readManifest()
	lost, err := keyring.ReadMasterKeys(run.masterKeyPath)
	require.NoError(t, err)
	require.NotContains(t, run.runAdminCommand("status"), "master key")
	require.NoError(t, os.Remove(run.masterKeyPath))
	waitUntil(t, "the status names a running gateway without the file", func() bool {
		return strings.Contains(run.runAdminCommand("status"), "gateway n00 lacks the master key")
	})
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	_, stderr, err := captureOutput(run.newAdminCommand("metadata", "backup", backupDirectory))
	require.Error(t, err)
	require.Contains(t, stderr, "master.key does not exist")
	run.runAdminCommand("metadata", "verify", backupDirectory, "--skip-master-key-check")

	requireSuccess(t, run.newDevCommand("down"))
	requireSuccess(t, run.newDevCommand("start-node", manifest.ListNodeNames()...))
	client := &http.Client{
		Transport: &http.Transport{TLSClientConfig: loadTLSConfig(t, manifest.CAFile), DisableKeepAlives: true},
	}
	presigned, err := run.key.gateways[0].PresignedGetObject(t.Context(), encryptedBucket, "s3/3000", time.Hour, nil)
	require.NoError(t, err)
	for _, url := range []string{presigned.String(), manifest.S3Endpoints[0] + "/-/ready"} {
		waitUntil(t, url+" names the missing key", func() bool {
			response, err := client.Get(url)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
			return strings.Contains(string(body), fmt.Sprint("lacks master key ", lost[0]))
		})
	}

	waitUntil(t, "the lack of the key is the only outage and problem", func() bool {
		status := run.getStatus()
		return len(status.Problems) == 0 && len(status.Outages) == 1 && strings.Contains(status.Outages[0], "master key")
	})

	// A new master key serves new access keys, and the lost one brings everything back.
	requireFailure(t, run.newAdminCommand("encryption", "add-master-key"), "master.key does not exist")
	run.runAdminCommand("encryption", "add-master-key", "--master-key-is-lost")
	run.runAdminCommand("encryption", "activate", "--master-key-is-lost")
	body, _, _, err := run.createKey("alice").gateways[0].GetObject(t.Context(), encryptedBucket, "unencrypted",
		minio.GetObjectOptions{})
	require.NoError(t, err)
	require.NoError(t, body.Close())
	replacement, err := keyring.ReadMasterKeys(run.masterKeyPath)
	require.NoError(t, err)
	require.NoError(t, config.WriteMasterKeys(run.masterKeyPath, append(lost, replacement...)))
	require.Empty(t, decodeJSON[keyadmin.EncryptionStatus](t,
		run.runAdminCommand("encryption", "activate", "--json")).LostMasterKeys)
	run.verifyEncryptedObjects()
}
