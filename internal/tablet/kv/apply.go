package kv

import "encoding/binary"

// ApplyCommand executes the command at a Raft index on the state under prefix.
func ApplyCommand(store Store, prefix Prefix, index uint64, command *Command) Result {
	view := View{Source: store, Prefix: prefix}
	counting := &countingStore{store: store, prefixSize: len(prefix), isInserting: view.isBulkInsert(command.Writes)}
	result := executeCommand(counting, view, index, command)
	AddByteCount(store, prefix, counting.byteDelta)
	return result
}

// ApplyWrites executes writes without conditions. The caller must pass byteDelta to AddByteCount.
func ApplyWrites(store Store, prefix Prefix, index uint64, writes []Write) (byteDelta int64) {
	counting := &countingStore{store: store, prefixSize: len(prefix)}
	executeCommand(counting, View{Source: store, Prefix: prefix}, index, &Command{Writes: writes})
	return counting.byteDelta
}

// AddByteCount changes the result of View.GetByteCount by byteDelta.
func AddByteCount(store Store, prefix Prefix, byteDelta int64) {
	if byteDelta != 0 {
		store.Set(prefix.AppendTag(sizeTag), EncodeCounter(View{Source: store, Prefix: prefix}.GetByteCount()+byteDelta))
	}
}

func executeCommand(store *countingStore, view View, index uint64, command *Command) Result {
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
	for _, id := range command.Released {
		store.Delete(view.encodeOutcomeKey(id))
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

func applyWrite(store *countingStore, view View, index uint64, write Write) {
	key := view.encodeKey(write.Key)
	switch write.Operation {
	case OperationPut:
		store.Set(key, encodeValue(index, write.Operand))
	case OperationDelete:
		store.Delete(key)
	case OperationDeleteRange:
		store.DeleteRange(key, view.encodeEnd(write.Operand))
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

func raiseHorizon(store *countingStore, view View, horizon uint64) {
	if current := view.getHorizon(); horizon > current {
		outcomes := view.Prefix.AppendTag(outcomeTag)
		store.DeleteRange(outcomes.AppendNumber(current), outcomes.AppendNumber(horizon))
		store.Set(view.Prefix.AppendTag(horizonTag), binary.BigEndian.AppendUint64(nil, horizon))
	}
}
