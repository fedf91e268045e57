// Package admin is the administrator's client. It calls the tablets' leaders directly, so it works through the loss of
// any node that the cluster survives. It only combines the subpackages, each of which does one job.
package admin

import (
	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/certadmin"
	"restripe/internal/admin/configadmin"
	"restripe/internal/admin/customeradmin"
	"restripe/internal/admin/dataadmin"
	"restripe/internal/admin/keyadmin"
	"restripe/internal/admin/nodeadmin"
	"restripe/internal/admin/recoveryadmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/config"
	"restripe/internal/rpc"
)

// These aliases give the embedded components distinct field names.
type (
	certClient     = certadmin.Client
	configClient   = configadmin.Client
	customerClient = customeradmin.Client
	dataClient     = dataadmin.Client
	keyClient      = keyadmin.Client
	nodeClient     = nodeadmin.Client
	recoveryClient = recoveryadmin.Client
	statusClient   = statusadmin.Client
	waveClient     = waveadmin.Client
)

// Client administers one cluster. It has the methods of its components.
type Client struct {
	*adminconn.Conn
	*certClient
	*configClient
	*customerClient
	*dataClient
	*keyClient
	*nodeClient
	*recoveryClient
	*statusClient
	*waveClient
}

// NewClient loads the credentials. It makes no call.
func NewClient(settings config.Admin) (*Client, error) {
	return NewClientWithDialer(rpc.NewOSNetwork(nil), settings)
}

// NewClientWithDialer is NewClient for the connections of dialer.
func NewClientWithDialer(dialer rpc.Dialer, settings config.Admin) (*Client, error) {
	conn, err := adminconn.Open(dialer, settings)
	if err != nil {
		return nil, err
	}
	waves, data := waveadmin.New(conn), dataadmin.New(conn)
	return &Client{
		Conn:           conn,
		certClient:     certadmin.New(conn),
		configClient:   configadmin.New(conn),
		customerClient: customeradmin.New(conn),
		dataClient:     data,
		keyClient:      keyadmin.New(conn),
		nodeClient:     nodeadmin.New(conn),
		recoveryClient: recoveryadmin.New(conn, data),
		statusClient:   statusadmin.New(conn, waves),
		waveClient:     waves,
	}, nil
}
