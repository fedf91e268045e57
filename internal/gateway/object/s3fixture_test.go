package object_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/datakey"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3"
	"restripe/internal/gateway/s3/httpconn"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// interceptingStore runs a concurrent operation at a fixed point of an S3 request.
type interceptingStore struct {
	*object.Store
	// beforeWrite runs once, before the next write.
	beforeWrite atomic.Pointer[func()]
}

func (store *interceptingStore) runBeforeWrite() {
	if operation := store.beforeWrite.Swap(nil); operation != nil {
		(*operation)()
	}
}

func (store *interceptingStore) PutObject(ctx context.Context, request object.PutRequest) (metadata.Object, error) {
	store.runBeforeWrite()
	return store.Store.PutObject(ctx, request)
}

func (store *interceptingStore) ReplaceAttributes(ctx context.Context, request object.PutRequest) (metadata.Object, error) {
	store.runBeforeWrite()
	return store.Store.ReplaceAttributes(ctx, request)
}

// unrestrictedKeyStore gives every access key all rights on the buckets that a gateway of a test creates.
type unrestrictedKeyStore struct{}

func (unrestrictedKeyStore) GetKey(_ context.Context, accessKey string) (access.Key, error) {
	return access.Key{AccessKey: accessKey, SecretKey: "secret", Grants: map[string]access.Rights{access.AllBuckets: access.AllRights}}, nil
}

func (keys unrestrictedKeyStore) FetchKey(ctx context.Context, accessKey string) (access.Key, error) {
	return keys.GetKey(ctx, accessKey)
}

const encryptionHeader = "x-amz-server-side-encryption"

// zeroKeyVault wraps every data key with the zero secret.
type zeroKeyVault struct{}

func (zeroKeyVault) GetDefaultPolicy() datakey.Policy { return datakey.Policy{} }

func (zeroKeyVault) CreateDataKey(_ context.Context, policy datakey.Policy) (*datakey.Key, error) {
	return datakey.GenerateKey(policy, 1, datakey.Secret{}), nil
}

func (zeroKeyVault) OpenDataKey(_ context.Context, envelope *datakey.Envelope) (*datakey.Key, error) {
	return envelope.OpenKey(datakey.Secret{})
}

// s3Gateway is a gateway that also serves the S3 API.
type s3Gateway struct {
	*gateway
	backend *interceptingStore
	server  *httptest.Server
}

// createS3Bucket returns a new gateway, on which it has created the bucket of the test.
func (c *testCluster) createS3Bucket(t *testing.T) *s3Gateway {
	g := &s3Gateway{gateway: c.startGateway(t)}
	g.bucket = "bucket-" + metadata.NewContentID().String()
	require.NoError(t, g.CreateBucket(g.ctx, g.bucket, bucketmeta.Configuration{}))
	g.backend = &interceptingStore{Store: g.Store}
	g.server = g.startS3Server(g.backend)
	return g
}

func (g *gateway) startS3Server(backend s3.Backend) *httptest.Server {
	server := httptest.NewUnstartedServer(nil)
	server.Listener = httpconn.NewListener(server.Listener)
	server.Config = s3.NewServer(backend, s3.Options{Keys: unrestrictedKeyStore{}, Vault: zeroKeyVault{}, GetTime: g.cluster.SyncTime})
	server.Start()
	g.t.Cleanup(server.Close)
	return server
}

type s3Response struct {
	status int
	header http.Header
	body   string
}

// sendRequest takes the target that follows the bucket name and its slash.
func (g *s3Gateway) sendRequest(method, target string, headers map[string]string, body string) (s3Response, error) {
	request, err := http.NewRequestWithContext(g.ctx, method, g.server.URL+"/"+g.bucket+"/"+target, strings.NewReader(body))
	if err != nil {
		return s3Response{}, err
	}
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for name, value := range headers {
		request.Header.Set(name, value)
	}
	response, err := g.server.Client().Do(signer.SignV4(*request, "access", "secret", "", "us-east-1"))
	if err != nil {
		return s3Response{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return s3Response{response.StatusCode, response.Header, string(content)}, err
}

func (g *s3Gateway) requireStatus(expected int, method, target string, headers map[string]string, body string) s3Response {
	g.t.Helper()
	response, err := g.sendRequest(method, target, headers, body)
	require.NoError(g.t, err)
	require.Equal(g.t, expected, response.status, "%s %s %v: %.500s", method, target, headers, response.body)
	return response
}

func (g *gateway) changeVersioning(versioning bucketmeta.Versioning) error {
	return g.ChangeConfiguration(g.ctx, g.bucket, bucketmeta.ConfigurationChange{Values: bucketmeta.Configuration{Versioning: versioning}})
}
