package storage

// CountCachedInputs returns the number of inputs that the node keeps from interrupted batches.
func (service *Service) CountCachedInputs() int {
	service.inputs.mutex.Lock()
	defer service.inputs.mutex.Unlock()
	return len(service.inputs.entries)
}
