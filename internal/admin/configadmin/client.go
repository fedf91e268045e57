// Package configadmin initializes a cluster, and changes its settings, its failure domain and its format level.
package configadmin

import (
	"restripe/internal/admin/adminconn"
)

// Client initializes a cluster, and changes its settings and its format level.
type Client struct {
	*adminconn.Conn
}

// New returns a client that calls the cluster through conn.
func New(conn *adminconn.Conn) *Client {
	return &Client{Conn: conn}
}
