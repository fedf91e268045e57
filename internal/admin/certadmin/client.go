// Package certadmin issues, revokes and rotates certificates, and reads the audit log.
package certadmin

import (
	"restripe/internal/admin/adminconn"
)

// Client issues, revokes and rotates certificates, and reads the audit log.
type Client struct {
	*adminconn.Conn
}

// New returns a client that calls the cluster through conn.
func New(conn *adminconn.Conn) *Client {
	return &Client{Conn: conn}
}
