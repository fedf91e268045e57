package keyadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/config"
	"restripe/internal/gateway/s3/sse"
	"restripe/internal/metadata"
)

// EncryptionStatus describes the keys of a cluster, without secrets.
type EncryptionStatus struct {
	// MasterKey is empty if the cluster has none.
	MasterKey keyring.Fingerprint `json:"master_key"`
	// LostMasterKeys were missing at a rotation. The objects that depend on them are unreadable.
	LostMasterKeys []keyring.Fingerprint `json:"lost_master_keys,omitempty"`
	KeyNames       []string              `json:"keys"`
	// DefaultAlgorithm is empty if only the writes of requests and buckets that ask for it are encrypted.
	DefaultAlgorithm string              `json:"default_algorithm"`
	DefaultKeyName   string              `json:"default_key,omitempty"`
	Gateways         []GatewayMasterKeys `json:"gateways"`
}

// GatewayMasterKeys lists the keys in the master key file of a gateway, unless Error is set.
type GatewayMasterKeys struct {
	Name       string                `json:"name"`
	MasterKeys []keyring.Fingerprint `json:"master_keys"`
	Error      string                `json:"error,omitempty"`
}

// ActivationRisks are the absences that the operator accepts.
type ActivationRisks struct {
	// MaySkipGateways permits gateways that do not answer. One without the key serves nothing until it gets it.
	MaySkipGateways bool
	// MayLoseKeys permits an activation without the cluster's master key.
	MayLoseKeys bool
}

// listGateways omits removed nodes, and the former ID of a replaced disk, which stays in the map during its repair.
func listGateways(clusterMap *cluster.Map) []cluster.Node {
	return clusterMap.ListNodes(func(node cluster.Node) bool {
		return node.HasRole(config.RoleGateway) && node.State != cluster.NodeReplaced
	})
}

// syncGateways returns once each gateway that answers has the latest ring.
func (client *Client) syncGateways(ctx context.Context) ([]GatewayMasterKeys, error) {
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, adminconn.ProbeTimeout)
	defer cancel()
	var gateways []GatewayMasterKeys
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range listGateways(clusterMap) {
		calls.Go(func() {
			fingerprints, err := access.SyncVault.Call(ctx, client.Cluster.RPC, node.GetPeer(), metadata.Empty{})
			gateway := GatewayMasterKeys{Name: node.Name, MasterKeys: fingerprints}
			if err != nil {
				gateway.Error = err.Error()
			}
			mutex.Lock()
			defer mutex.Unlock()
			gateways = append(gateways, gateway)
		})
	}
	calls.Wait()
	slices.SortFunc(gateways, func(left, right GatewayMasterKeys) int { return cmp.Compare(left.Name, right.Name) })
	return gateways, nil
}

// GetKeyRing returns an empty ring if the cluster has no master key.
func (client *Client) GetKeyRing(ctx context.Context) (keyring.Ring, error) {
	return adminconn.CallRoot(ctx, client.Conn, access.GetRing, metadata.Empty{})
}

// GetEncryptionStatus also makes the gateways fetch the latest ring.
func (client *Client) GetEncryptionStatus(ctx context.Context) (EncryptionStatus, error) {
	ring, err := client.GetKeyRing(ctx)
	if err != nil {
		return EncryptionStatus{}, err
	}
	status := EncryptionStatus{
		MasterKey: ring.GetMasterKey(), KeyNames: ring.ListNames(),
		DefaultAlgorithm: sse.GetAlgorithmName(ring.DefaultPolicy.Mode), DefaultKeyName: ring.DefaultPolicy.KeyName,
	}
	status.LostMasterKeys = slices.DeleteFunc(ring.ListMasterKeys(), func(fingerprint keyring.Fingerprint) bool {
		return fingerprint == status.MasterKey
	})
	status.Gateways, err = client.syncGateways(ctx)
	return status, err
}

// changeRing stores the result of change, and seals the secrets that precede the ring.
func (client *Client) changeRing(
	ctx context.Context, change func(keyring.Ring) (keyring.Ring, error),
) (EncryptionStatus, error) {
	ring, err := client.GetKeyRing(ctx)
	if err != nil {
		return EncryptionStatus{}, err
	}
	if ring, err = change(ring); err != nil {
		return EncryptionStatus{}, err
	}
	ring.Revision++
	if _, err := adminconn.CallRoot(ctx, client.Conn, access.ReplaceRing, ring); err != nil {
		return EncryptionStatus{}, err
	}
	if err := client.SealSecrets(ctx); err != nil {
		return EncryptionStatus{}, err
	}
	if err := client.WaitForRestrictions(ctx); err != nil {
		return EncryptionStatus{}, err
	}
	return client.GetEncryptionStatus(ctx)
}

func (client *Client) readMasterKeys() (keyring.MasterKeys, error) {
	masters, err := keyring.ReadMasterKeys(client.MasterKeyPath)
	if err == nil && len(masters) == 0 {
		err = errkind.NotFound.Errorf("master key file %s does not exist", client.MasterKeyPath)
	}
	return masters, err
}

// checkMasterKey fails unless the administrator's file has the cluster's master key, if there is one.
func (client *Client) checkMasterKey(ctx context.Context) error {
	ring, err := client.GetKeyRing(ctx)
	if err != nil {
		return err
	}
	return ring.CheckMasterKeyFile(client.MasterKeyPath)
}

// AddMasterKey appends a new key to the administrator's file. That file will replace those of the gateways, so it must
// have the cluster's master key, unless isKeyLost is set and no gateway has that either.
func (client *Client) AddMasterKey(ctx context.Context, isKeyLost bool) (keyring.MasterKey, error) {
	err := client.checkMasterKey(ctx)
	if errors.Is(err, keyring.ErrMissingMasterKey) && isKeyLost {
		err = client.requireLostMasterKey(ctx)
	}
	if err != nil {
		return keyring.MasterKey{}, err
	}
	return config.AddMasterKey(client.MasterKeyPath)
}

func (client *Client) requireLostMasterKey(ctx context.Context) error {
	status, err := client.GetEncryptionStatus(ctx)
	for _, gateway := range status.Gateways {
		if slices.Contains(gateway.MasterKeys, status.MasterKey) {
			return errkind.Conflict.Errorf("master key %s is not lost: copy the file of gateway %s to %s",
				status.MasterKey, gateway.Name, client.MasterKeyPath)
		}
	}
	return err
}

// ActivateMasterKey makes the newest key of the administrator's file the cluster's master key, once
// every gateway has it.
func (client *Client) ActivateMasterKey(ctx context.Context, risks ActivationRisks) (EncryptionStatus, error) {
	masters, err := client.readMasterKeys()
	if err != nil {
		return EncryptionStatus{}, err
	}
	gateways, err := client.syncGateways(ctx)
	if err != nil {
		return EncryptionStatus{}, err
	}
	newest := masters.GetNewest().Fingerprint
	for _, gateway := range gateways {
		switch {
		case gateway.Error != "" && !risks.MaySkipGateways:
			return EncryptionStatus{}, errkind.Conflict.Errorf(
				"gateway %s cannot confirm master key %s: start or remove it, or pass --skip-unreachable-gateways: %s",
				gateway.Name, newest, gateway.Error)
		case gateway.Error == "" && !slices.Contains(gateway.MasterKeys, newest):
			return EncryptionStatus{}, errkind.Conflict.Errorf(
				"gateway %s lacks master key %s: copy %s to its host", gateway.Name, newest, client.MasterKeyPath)
		}
	}
	return client.changeRing(ctx, func(ring keyring.Ring) (keyring.Ring, error) {
		err := ring.CheckMasterKeys(masters)
		if err != nil && (!errors.Is(err, keyring.ErrMissingMasterKey) || !risks.MayLoseKeys) {
			return ring, fmt.Errorf("%s cannot open the cluster's keys: %w", client.MasterKeyPath, err)
		}
		return ring.RotateKeys(masters)
	})
}

// CreateEncryptionKey adds a named key for SSE-KMS.
func (client *Client) CreateEncryptionKey(ctx context.Context, name string) (EncryptionStatus, error) {
	masters, err := client.readMasterKeys()
	if err := cmp.Or(config.ValidateName("key name", name), err); err != nil {
		return EncryptionStatus{}, err
	}
	return client.changeRing(ctx, func(ring keyring.Ring) (keyring.Ring, error) { return ring.AddKey(name, masters) })
}

// SetDefaultEncryption selects the encryption of the writes for which neither the request nor the bucket selects one.
func (client *Client) SetDefaultEncryption(ctx context.Context, policy datakey.Policy) (EncryptionStatus, error) {
	return client.changeRing(ctx, func(ring keyring.Ring) (keyring.Ring, error) {
		ring.DefaultPolicy = policy
		return ring, nil
	})
}

// GetMasterKeyFile returns the path of the administrator's master key file, which need not exist.
func (client *Client) GetMasterKeyFile() string { return client.MasterKeyPath }
