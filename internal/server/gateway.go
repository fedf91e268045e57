package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"

	"restripe/internal/base/certificate"
	"restripe/internal/base/qos"
	"restripe/internal/base/release"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/usage"
	"restripe/internal/config"
	"restripe/internal/gateway/accesslog"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3"
	"restripe/internal/gateway/s3/httpconn"
)

// saturatedCallCount is the number of running calls to storage nodes from which the gateway's link, or those nodes,
// count as saturated. Each call holds or awaits a connection.
const saturatedCallCount = 512

func (node *process) startGateway(ctx context.Context) error {
	accessLog, err := node.openAccessLog(ctx)
	if err != nil {
		return err
	}
	listener, err := node.listenForS3(ctx)
	if err != nil {
		return err
	}
	keys := access.NewCache(node.cluster.Router, func() release.Level {
		return node.cluster.RPC.GetCredentials().GetLevels().Active
	})
	vault := access.NewVault(keys, node.settings.GetMasterKeyFile())
	node.startTask(ctx, keys.PollKeys)
	node.startTask(ctx, vault.PollFile)
	node.agent.vault.Store(vault)
	node.startTask(ctx, node.cluster.KeepConnections)
	store := object.NewStore(node.cluster, int64(node.settings.GetReadCacheSize()))
	vault.RegisterHandlers(node.server)
	store.RegisterHandlers(node.server)
	node.startTask(ctx, func(ctx context.Context) { store.EvictAfterOutages(ctx, node.agent.info.ID) })
	recordMetrics := node.metrics.AddGateway(node.server)
	recordUsage, recordEgress, stopMeter := node.startTrafficMeter(ctx)
	limiter := usage.NewLimiter(node.agent.info.ID, node.cluster, keys)
	node.startTask(ctx, limiter.RunExchanges)
	gateway := s3.NewServer(store, s3.Options{
		Limiter: limiter, Vault: vault,
		GetCapacity: func(ctx context.Context, customer access.Customer, bucket string) (int64, int64, error) {
			return usage.GetCapacity(ctx, node.cluster, customer, bucket)
		},
		Keys:    memberKeyStore{vault, node.agent, &epochChecker{rootFile: node.agent.rootFile}},
		GetTime: node.cluster.SyncTime, Domain: node.settings.S3Domain, AccessLog: accessLog,
		TrustedProxies: node.settings.TrustedProxies.ListPrefixes(),
		Observe: func(outcome s3.Outcome) {
			recordMetrics(outcome)
			recordUsage(outcome)
		},
		ObserveEgress: recordEgress,
		IsBackendSaturated: func() bool {
			return node.cluster.RPC.CountRunningCalls(qos.ClassClient) >= saturatedCallCount
		},
	})
	readiness := &readinessHandler{next: gateway.Handler, checkReadiness: func() error {
		if err := vault.CheckMasterKey(); err != nil {
			return err
		}
		return node.checkReadiness()
	}}
	gateway.Handler = readiness
	node.stopGateway = func() {
		readiness.stopGateway(ctx, gateway)
		stopMeter()
	}
	node.closers = append(node.closers, gateway.Close)
	node.tasks.Go(func() error {
		if err := gateway.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return nil
}

// openAccessLog returns nil if the node has no access log. The log stays open until the S3 server has closed.
func (node *process) openAccessLog(ctx context.Context) (slog.Handler, error) {
	if node.settings.AccessLogFile == "" {
		return nil, nil
	}
	file, err := accesslog.Open(node.settings.AccessLogFile,
		cmp.Or(node.settings.AccessLogSize, config.DefaultAccessLogSize))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	node.startTask(ctx, file.FlushUntilDone)
	node.closers = append(node.closers, func() error {
		cancel()
		return nil
	})
	return slog.NewJSONHandler(file, nil), nil
}

func (node *process) listenForS3(ctx context.Context) (net.Listener, error) {
	tlsConfig, err := node.loadS3Certificate(ctx)
	if err != nil {
		return nil, err
	}
	listener, err := node.network.Listen(node.settings.S3Address)
	if err != nil {
		return nil, err
	}
	listener = httpconn.NewListener(listener)
	if tlsConfig == nil {
		return listener, nil
	}
	return tls.NewListener(listener, tlsConfig), nil
}

// loadS3Certificate returns nil if the gateway serves plain HTTP.
func (node *process) loadS3Certificate(ctx context.Context) (*tls.Config, error) {
	settings := node.settings
	if settings.S3CertificateFile == "" {
		return nil, nil
	}
	certificates, err := certificate.NewReloader(settings.S3CertificateFile,
		cmp.Or(settings.S3KeyFile, settings.S3CertificateFile))
	if err != nil {
		return nil, err
	}
	node.agent.certificates.Store(certificates)
	node.startTask(ctx, certificates.PollFiles)
	return certificates.NewTLSConfig(), nil
}
