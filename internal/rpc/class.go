package rpc

import (
	"context"
	"slices"
	"strings"
)

// Class says on whose behalf traffic moves. It travels in the context, from caller to handler.
type Class uint8

// Traffic classes. ClassControl, the default, covers metadata and every other call without shard bytes.
const (
	ClassControl Class = iota
	ClassClient
	ClassRepair
	ClassConversion
	ClassScrub
	// ClassCount is the number of classes.
	ClassCount
)

var classNames = [ClassCount]string{"control", "client", "repair", "conversion", "scrub"}

func (class Class) String() string { return classNames[class] }

// isThrottled reports whether the payloads of class need the receiver's credit.
func (class Class) isThrottled() bool { return class == ClassRepair || class == ClassConversion }

// serverNameSuffix follows the class name in the TLS server name. That tells the server a connection's
// class during the handshake.
const serverNameSuffix = ".restripe.invalid"

func parseServerName(serverName string) Class {
	return Class(max(0, slices.Index(classNames[:], strings.TrimSuffix(serverName, serverNameSuffix))))
}

type classKey struct{}

// WithClass returns a context whose calls use class.
func WithClass(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

// GetClass returns the class of ctx.
func GetClass(ctx context.Context) Class {
	class, _ := ctx.Value(classKey{}).(Class)
	return class
}
