package accountproof

// RunLoader returns the entries of one run. It is safe for concurrent use.
type RunLoader func() ([]byte, error)

// RunStore may keep a copy of entries outside the heap for as long as its result is reachable. Otherwise it returns nil.
type RunStore func(entries []byte) RunLoader

// WithStore returns c with a store for the runs of the last active level, which grow with all changes of a snapshot
// interval, and of which a block reads only two. Its descendants inherit store.
func (c *Changes) WithStore(store RunStore) *Changes {
	next := *c
	next.store = store
	return &next
}

// buildRun is runFormat.buildRun for a run of the level at depth. s may be nil.
func (s RunStore) buildRun(f runFormat, depth int, entries []byte) run {
	built := f.buildRun(entries)
	if isLast := prefixBitCounts[depth] == prefixBitCounts[activeLevelCount-1]; s != nil && isLast && len(entries) > 0 {
		if built.load = s(entries); built.load != nil {
			built.entries = nil
		}
	}
	return built
}

// loadEntries returns the entries of r, wherever they are.
func (r *run) loadEntries() ([]byte, error) {
	if r.load != nil {
		return r.load()
	}
	return r.entries, nil
}
