package record

// Ready is how old each scored segment was, in milliseconds since the origin was handed it, when a viewer had its whole base,
// and when it had every layer that it played. The lists begin at segment From, and have 0 for one that was not played.
type Ready struct {
	From   uint32   `json:"from"`
	Base   []uint16 `json:"base"`
	Played []uint16 `json:"played"`
}

// Waits divides the age at which blocks reached a viewer by what they were waiting for. Its times are sums, in milliseconds.
type Waits struct {
	Blocks int64 `json:"blocks"`
	// Unheard is until a parent advertised the block, Unasked from then until the viewer first asked for it, and Asked the rest.
	// A block that comes on a standing request is unheard throughout.
	Unheard int64 `json:"unheard"`
	Unasked int64 `json:"unasked"`
	Asked   int64 `json:"asked"`
	// Requests has how long each block took from its last request.
	Requests []uint16 `json:"requests,omitempty"`
}
