package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/rpc"
	"restripe/internal/storage"
)

// L28. The zero key would admit the caller to every shard.
func TestNodeWithoutProtectionRecordRequiresTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var file protectionFile
		caller := &rpc.Caller{Roles: []config.Role{config.RoleStorage}}
		require.NotZero(t, file.getShardAccessKey(caller))

		record := cluster.ProtectionRecord{ShardAccessKey: storage.NewAccessKey()}
		time.AfterFunc(time.Second, func() { file.saved.Store(&record) })
		require.Equal(t, record.ShardAccessKey, file.getShardAccessKey(caller))
	})
}
