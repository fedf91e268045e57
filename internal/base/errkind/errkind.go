// Package errkind classifies errors so that errors.Is gives the same answer on both ends of an RPC.
package errkind

import (
	"errors"
	"fmt"
)

// Kind is an error category. Kinds compare by value, so a package may declare kinds of its own.
type Kind string

// Kinds shared by all packages.
const (
	// Unavailable means that a node or a quorum did not answer. The request may have taken effect.
	Unavailable Kind = "unavailable"
	// Conflict means that a precondition on stored state failed. The request had no effect.
	Conflict Kind = "conflict"
	// Corrupt means that stored bytes are absent or fail their checksum.
	Corrupt Kind = "corrupt"
	// Invalid means that the request can never succeed as written.
	Invalid Kind = "invalid"
	// NotFound means that the named record does not exist.
	NotFound Kind = "not found"
	// NoSpace means that a disk has reached its limit for this kind of write.
	NoSpace Kind = "no space"
)

func (kind Kind) Error() string { return string(kind) }

// Errorf formats an error of this kind. The kind's name is not added to the message.
func (kind Kind) Errorf(format string, arguments ...any) error {
	return &kindError{kind: kind, cause: fmt.Errorf(format, arguments...)}
}

// GetKind returns the outermost kind in the chain of err, or "" if it has none.
func GetKind(err error) Kind {
	kind, _ := errors.AsType[Kind](err)
	return kind
}

type kindError struct {
	kind  Kind
	cause error
}

func (e *kindError) Error() string   { return e.cause.Error() }
func (e *kindError) Unwrap() []error { return []error{e.kind, e.cause} }

// Encoded is the serializable form of an error.
type Encoded struct {
	Kind    Kind   `cbor:"1,keyasint"`
	Message string `cbor:"2,keyasint"`
}

// EncodeError keeps the outermost kind and the message of err. It returns nil for a nil error.
func EncodeError(err error) *Encoded {
	if err == nil {
		return nil
	}
	return &Encoded{Kind: GetKind(err), Message: err.Error()}
}

// DecodeError reverses EncodeError.
func (encoded *Encoded) DecodeError() error {
	if encoded == nil {
		return nil
	}
	return encoded.Kind.Errorf("%s", encoded.Message)
}
