// Package recoveryadmin backs up and restores the metadata, declares replicas lost, and releases the quarantine.
package recoveryadmin

import (
	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/dataadmin"
)

// Client backs up and restores the metadata.
type Client struct {
	*adminconn.Conn
	data *dataadmin.Client
}

// New returns a client that calls the cluster through conn.
func New(conn *adminconn.Conn, data *dataadmin.Client) *Client {
	return &Client{Conn: conn, data: data}
}
