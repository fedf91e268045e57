// Package keyadmin manages the master keys, and the keys that encrypt objects.
package keyadmin

import (
	"restripe/internal/admin/adminconn"
)

// Client manages the master keys and the encryption keys.
type Client struct {
	*adminconn.Conn
}

// New returns a client that calls the cluster through conn.
func New(conn *adminconn.Conn) *Client {
	return &Client{Conn: conn}
}
