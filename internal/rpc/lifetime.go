package rpc

// AddCloser makes Close call closeWork and wait for it, for work that outlives the call that has started it.
// It must not be called concurrently with Close.
func (server *Server) AddCloser(closeWork func()) {
	server.tasks.Go(func() {
		<-server.lifetime.Done()
		closeWork()
	})
}
