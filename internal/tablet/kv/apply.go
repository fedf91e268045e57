package kv

import (
	"bytes"
	"encoding/binary"
)

// maxPointDeleteCount is the size up to which a range is deleted key by key: each range tombstone
// slows every read of Pebble's memtable until the next flush.
const maxPointDeleteCount = 256

// ApplyCommand executes the command at a Raft index on the state under prefix.
func ApplyCommand(store Store, prefix Prefix, index uint64, command *Command) Result {
	view := View{Source: store, Prefix: prefix}
	if result := view.FindOutcome(command.Request); result.Status != StatusUnknown {
		return result
	}
	if !view.CheckConditions(command) {
		return Result{Status: StatusConflict}
	}
	for _, write := range command.Writes {
		applyWrite(store, view, index, write)
	}
	if !command.Request.IsZero() {
		store.Set(view.encodeOutcomeKey(command.Request), command.Outcome)
	}
	if command.Horizon > 0 {
		raiseHorizon(store, view, command.Horizon)
	}
	return Result{Status: StatusApplied, Outcome: command.Outcome}
}

// CheckConditions reports whether all conditions of command hold.
func (view View) CheckConditions(command *Command) bool {
	for _, condition := range command.Keys {
		if _, version := view.Get(condition.Key); version != condition.Version {
			return false
		}
	}
	for _, condition := range command.Ranges {
		var keyCount, maxVersion uint64
		view.Scan(condition.Start, condition.End, func(_, _ []byte, version uint64) bool {
			keyCount, maxVersion = keyCount+1, max(maxVersion, version)
			return keyCount <= condition.KeyCount
		})
		if keyCount != condition.KeyCount || maxVersion != condition.MaxVersion {
			return false
		}
	}
	return true
}

func applyWrite(store Store, view View, index uint64, write Write) {
	key := view.encodeKey(write.Key)
	switch write.Operation {
	case OperationPut:
		store.Set(key, encodeValue(index, write.Operand))
	case OperationDelete:
		store.Delete(key)
	case OperationDeleteRange:
		deleteRange(store, key, view.encodeEnd(write.Operand))
	case OperationAdd:
		value, _ := view.Get(write.Key)
		if sum := DecodeCounter(value) + DecodeCounter(write.Operand); sum != 0 {
			store.Set(key, encodeValue(index, EncodeCounter(sum)))
		} else {
			store.Delete(key)
		}
	}
}

func encodeValue(version uint64, value []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, versionSize+len(value)), version), value...)
}

func deleteRange(store Store, start, end []byte) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	var keys [][]byte
	store.Scan(start, end, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) <= maxPointDeleteCount
	})
	if len(keys) > maxPointDeleteCount {
		store.DeleteRange(start, end)
		return
	}
	for _, key := range keys {
		store.Delete(key)
	}
}

func raiseHorizon(store Store, view View, horizon uint64) {
	if current := view.getHorizon(); horizon > current {
		outcomes := view.Prefix.AppendTag(outcomeTag)
		deleteRange(store, outcomes.AppendNumber(current), outcomes.AppendNumber(horizon))
		store.Set(view.Prefix.AppendTag(horizonTag), binary.BigEndian.AppendUint64(nil, horizon))
	}
}
