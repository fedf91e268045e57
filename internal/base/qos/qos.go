// Package qos defines the traffic classes, by which calls and disk operations are counted and scheduled.
package qos

import (
	"context"
	"slices"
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
	// ClassPacking copies objects into packed volumes, for packing and for compaction.
	ClassPacking
	// ClassLocal holds the calls between the nodes of one host that share its link. They never cross that link.
	ClassLocal
	// ClassCount is the number of classes.
	ClassCount
)

var classNames = [ClassCount]string{"control", "client", "repair", "conversion", "scrub", "packing", "local"}

func (class Class) String() string { return classNames[class] }

// ThrottledClasses have a cap on the link, and their payloads need the receiver's credit.
var ThrottledClasses = []Class{ClassRepair, ClassConversion, ClassPacking}

// IsThrottled reports whether class is one of ThrottledClasses.
func (class Class) IsThrottled() bool { return slices.Contains(ThrottledClasses, class) }

// ParseClass returns ClassControl for an unknown name.
func ParseClass(name string) Class { return Class(max(0, slices.Index(classNames[:], name))) }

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
