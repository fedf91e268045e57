// Package server wires the roles of one node into a process.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/controller"
	"restripe/internal/coordinator"
	"restripe/internal/metadata"
	"restripe/internal/object"
	"restripe/internal/rpc"
	"restripe/internal/s3"
	"restripe/internal/shardstore"
	"restripe/internal/storage"
	"restripe/internal/tablet"
)

const (
	lockFileName         = "lock"
	metadataSubdirectory = "metadata"
)

// process is a node while it runs.
type process struct {
	settings config.Server
	agent    *agent
	server   *rpc.Server
	cluster  *cluster.Client
	tasks    *errgroup.Group
	// closers run in reverse order at shutdown.
	closers []func() error
}

// Run serves the node's roles until ctx ends or one of them fails.
func Run(ctx context.Context, settings config.Server) error {
	credentials, err := rpc.LoadCredentials(settings.CredentialsFile)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(settings.Directory, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(settings.Directory, lockFileName))
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("another process is using directory %s", settings.Directory)
	}
	defer lock.Close()
	self, err := loadIdentity(settings.Directory, credentials.GetClusterID())
	if err != nil {
		return err
	}
	meter := &rpc.Meter{}
	node := &process{
		settings: settings, agent: newAgent(settings, self, meter), server: rpc.NewServer(self.NodeID, credentials, meter),
		cluster: cluster.NewClient(rpc.NewClient(credentials, meter), settings.Seeds),
	}
	defer node.cluster.RPC.Close()
	ctx, cancel := context.WithCancel(ctx)
	node.tasks, ctx = errgroup.WithContext(ctx)
	if err = node.startRoles(ctx); err == nil {
		<-ctx.Done()
	}
	cancel()
	for _, closeRole := range slices.Backward(node.closers) {
		err = errors.Join(err, closeRole())
	}
	return errors.Join(node.tasks.Wait(), err)
}

// startRoles registers every handler before it serves the first call.
func (node *process) startRoles(ctx context.Context) error {
	for _, role := range []struct {
		name  config.Role
		start func(context.Context) error
	}{{config.RoleStorage, node.startStorage}, {config.RoleMetadata, node.startMetadata}, {config.RoleGateway, node.startGateway}} {
		if !node.agent.info.HasRole(role.name) {
			continue
		}
		if err := role.start(ctx); err != nil {
			return fmt.Errorf("start the %s role: %w", role.name, err)
		}
	}
	coordinator.ProbeNode.Handle(node.server, node.agent.answerProbe)
	listener, err := net.Listen("tcp", cmp.Or(node.settings.ListenAddress, node.settings.Address))
	if err != nil {
		return err
	}
	node.closers = append(node.closers, node.server.Close)
	node.tasks.Go(func() error { return node.server.Serve(listener) })
	node.tasks.Go(func() error {
		node.agent.maintainRegistration(ctx, node.cluster)
		return nil
	})
	if node.agent.info.HasRole(config.RoleMetadata) || node.agent.info.HasRole(config.RoleGateway) {
		node.tasks.Go(func() error {
			node.cluster.PollMap(ctx)
			return nil
		})
	}
	return nil
}

func (node *process) startStorage(context.Context) error {
	store, err := shardstore.Open(shardstore.Options{
		Directory:     filepath.Join(node.settings.Directory, config.ShardSubdirectory),
		CapacityBytes: int64(node.settings.Capacity), ReservedBytes: int64(node.settings.ReservedSpace),
	})
	if err != nil {
		return err
	}
	node.agent.store, node.closers = store, append(node.closers, store.Close)
	storage.RegisterService(node.server, node.cluster.RPC, node.agent.info.ID, store)
	return syncDirectory(node.settings.Directory)
}

func (node *process) startMetadata(ctx context.Context) error {
	controllers, rootCoordinator := controller.NewService(node.agent.info.ID, node.cluster), coordinator.NewService(node.cluster)
	host, err := tablet.OpenHost(tablet.HostOptions{
		Directory: filepath.Join(node.settings.Directory, metadataSubdirectory), Self: node.agent.info.GetPeer(), Server: node.server, Client: node.cluster.RPC,
		OnLeadership: func(ctx context.Context, leader *tablet.Leader) {
			var tasks sync.WaitGroup
			defer tasks.Wait()
			if leader.GetID() == metadata.RootTablet {
				tasks.Go(func() { rootCoordinator.RunLeader(ctx, leader) })
			}
			controllers.RunLeader(ctx, leader)
		},
	})
	if err != nil {
		return err
	}
	node.closers = append(node.closers, host.Close)
	metadata.RegisterHandlers(host)
	controllers.RegisterHandlers(host)
	rootCoordinator.RegisterHandlers(host)
	node.tasks.Go(func() error {
		select {
		case err := <-host.Failed():
			return fmt.Errorf("the metadata store failed: %w", err)
		case <-ctx.Done():
			return nil
		}
	})
	return nil
}

func (node *process) startGateway(context.Context) error {
	listener, err := net.Listen("tcp", node.settings.S3Address)
	if err != nil {
		return err
	}
	gateway := s3.NewServer(object.NewStore(node.cluster))
	node.closers = append(node.closers, gateway.Close)
	node.tasks.Go(func() error {
		if err := gateway.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return nil
}
