package keeper

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

// Bulletin is [ledger.Ledger.Bulletin]. One that has stopped has none.
func (k *Keeper) Bulletin(topic stream.Topic) (b ledger.Bulletin) {
	k.loop.Do(func(mesh.Time) { b = k.ledger.Bulletin(topic) })
	return b
}
