// Package customeradmin manages customers, their access keys and their quotas, and reports their usage.
package customeradmin

import (
	"restripe/internal/admin/adminconn"
)

// Client manages customers and their access keys.
type Client struct {
	*adminconn.Conn
}

// New returns a client that calls the cluster through conn.
func New(conn *adminconn.Conn) *Client {
	return &Client{Conn: conn}
}
