// Package nodeadmin lists, drains, stops, rebalances and removes nodes.
//
// Each change follows a check of its consequences, and the root refuses it if another change has outdated that check.
package nodeadmin

import (
	"restripe/internal/admin/adminconn"
)

// Client lists, drains, stops and removes nodes.
type Client struct {
	*adminconn.Conn
}

// New returns a client that calls the cluster through conn.
func New(conn *adminconn.Conn) *Client {
	return &Client{Conn: conn}
}
