package rpc

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/release"
)

// greetingProtocol is the only exchange between binaries without a common format level, so it must never change, and
// uses neither frames nor package codec. The client sends a Greeting in JSON. The server answers with its
// release.Levels in JSON, and closes the connection once it has handled the greeting.
const (
	greetingProtocol = "restripe/greeting"
	maxGreetingBytes = 4096
)

// Greeting introduces a binary before it takes part in a cluster.
type Greeting struct {
	// NodeName is empty for a command.
	NodeName string       `json:"node_name,omitempty"`
	Release  release.Info `json:"release"`
}

// SendGreeting returns the format levels that the metadata server at address knows. It fails with
// release.ErrIncompatible if that server's release has no format levels.
func (client *Client) SendGreeting(ctx context.Context, address string, greeting Greeting) (release.Levels, error) {
	var levels release.Levels
	dialed, err := client.dialAddress(ctx, address)
	if err != nil {
		return levels, err
	}
	defer dialed.Close()
	defer context.AfterFunc(ctx, func() { _ = dialed.Close() })()
	config := client.credentials.newTLSConfig()
	config.ServerName = qos.ClassControl.String() + serverNameSuffix
	config.NextProtos = []string{greetingProtocol}
	connection := tls.Client(dialed, config)
	if err := connection.Handshake(); hasReceivedAlert(err, noProtocolAlert) {
		return levels, release.ErrIncompatible.Errorf("the server at %s runs a release without format levels: "+
			"the upgrade from that release needs all nodes to be stopped first", address)
	} else if err != nil {
		return levels, err
	}
	server := newCaller(connection.ConnectionState().PeerCertificates[0], dialed.RemoteAddr())
	if !slices.Contains(server.Roles, RoleMetadata) {
		return levels, errkind.Invalid.Errorf("the server at %s lacks the role %s", address, RoleMetadata)
	}
	if err := client.credentials.peers.checkSerial(server.Serial, server.holderSerial); err != nil {
		return levels, err
	}
	if err := json.NewEncoder(connection).Encode(greeting); err != nil {
		return levels, err
	}
	reply := io.LimitReader(connection, maxGreetingBytes)
	if err := json.NewDecoder(reply).Decode(&levels); err != nil {
		return levels, err
	}
	// The levels are valid even if the server does not finish in time.
	_, _ = io.Copy(io.Discard, reply)
	return levels, nil
}

func (server *Server) answerGreeting(connection *connection) error {
	caller := newCaller(connection.tls.ConnectionState().PeerCertificates[0], connection.socket.RemoteAddr())
	if err := server.credentials.peers.checkSerial(caller.Serial, caller.holderSerial); err != nil {
		return err
	}
	var greeting Greeting
	if err := json.NewDecoder(io.LimitReader(connection.tls, maxGreetingBytes)).Decode(&greeting); err != nil {
		return err
	}
	if err := json.NewEncoder(connection.tls).Encode(server.credentials.GetLevels()); err != nil {
		return err
	}
	if server.OnGreeting != nil {
		server.OnGreeting(server.lifetime, caller, greeting)
	}
	return nil
}
