package files

import (
	"bytes"
	"math/bits"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// A second request is worth it to leave out splitWorth bytes that are held.
const splitWorth = 30_000

// file outlasts its segment's place in the window.
type file struct {
	stream.Segment
	have stream.Set
	tail int // as its manifest says
}

func (f *file) put(piece int, block []byte) {
	f.Pieces[piece], f.have = block, f.have|stream.Only(piece)
}

func (f *file) blocks() stream.Set {
	return f.Upto(stream.MaxLayers) &^ stream.Only(stream.ManifestPiece)
}

// tailLen returns how many of the last bytes are always bought.
func (f *file) tailLen() int { return max(f.tail, stream.LeastTail) }

// tailBlocks returns those that have any of them.
func (f *file) tailBlocks() (blocks stream.Set) {
	for piece, bytes := f.Manifest.Pieces()-1, 0; piece > 0 && bytes < f.tailLen(); piece-- {
		blocks, bytes = blocks|stream.Only(piece), bytes+f.Len(piece)
	}
	return blocks
}

// edge returns the first of those, if it has other bytes too. Where the mesh brings it, only its part of the tail is bought.
func (f *file) edge() stream.Set {
	if blocks := f.tailBlocks(); f.size(blocks) > f.tailLen() {
		return stream.Only(blocks.First())
	}
	return 0
}

// span returns the range from the first of some blocks to the last.
func (f *file) span(blocks stream.Set) Range {
	first, beyond := blocks.First(), bits.Len64(uint64(blocks))
	return Range{Name: f.File(), From: f.Offset(first), To: f.Offset(beyond), Size: f.Offset(f.Manifest.Pieces()), Tail: f.tail}
}

func (f *file) size(blocks stream.Set) (bytes int) {
	for piece := range blocks.All() {
		bytes += f.Len(piece)
	}
	return bytes
}

// want is a file that the player waits for.
type want struct {
	name            string
	asked, deadline mesh.Time
	*file                      // nil until its manifest has come
	bought          stream.Set // the blocks that have been asked of the CDN
	open            []request
	fromCDN         int
	reviewed        bool   // for blocks to buy early
	vouches         bool   // it is bought whole only to vouch for more
	trimmed         bool   // the tail has been asked for without the rest of its edge
	before, within  []byte // what the CDN has then sent of that block: before the tail, and within it
}

type request struct {
	Range
	blocks stream.Set // that it has all of
	at     mesh.Time
}

func (w *want) move(deadline mesh.Time) { w.deadline = deadline }

func (w *want) meet(f *file) { w.file = f }

func (w *want) vouch() { w.vouches = true }

// review reports whether this is the first call.
func (w *want) review() (first bool) {
	first, w.reviewed = !w.reviewed, true
	return first
}

// begun reports whether the CDN has been asked for anything.
func (w *want) begun() bool { return w.bought != 0 || w.trimmed }

// end returns the blocks that are not to be taken from the mesh.
func (w *want) end() stream.Set {
	if w.trimmed {
		return w.tailBlocks() &^ w.edge()
	}
	return w.tailBlocks()
}

// fromMesh returns how many bytes of the file have not been bought.
func (w *want) fromMesh() int {
	if w.bought&w.edge() != 0 {
		return w.size(w.blocks() &^ w.bought)
	}
	return w.size(w.blocks()&^w.bought) - len(w.within)
}

// missing returns the blocks that are neither bought nor to be had from the mesh. Until that is trusted, none are.
func (w *want) missing(trusted bool) stream.Set {
	if !trusted {
		return w.blocks() &^ w.bought
	}
	return (w.blocks()&^w.have | w.end()) &^ w.bought
}

// ask opens a request for a run of blocks.
func (w *want) ask(now mesh.Time, blocks stream.Set) Range {
	r, whole := w.span(blocks), blocks
	if w.trimmed && blocks&w.edge() != 0 {
		r.To, whole = r.Size-w.tailLen(), blocks&^w.edge()
	}
	w.open, w.bought = append(w.open, request{r, whole, now}), w.bought|blocks
	return r
}

// askForTail opens one for no more than that.
func (w *want) askForTail(now mesh.Time) Range {
	w.trimmed = true
	r := w.span(w.tailBlocks())
	r.From = r.Size - w.tailLen()
	w.open, w.bought = append(w.open, request{r, w.end(), now}), w.bought|w.end()
	return r
}

// setAside keeps what an answer has of the edge, and returns it from its first whole block on.
func (w *want) setAside(r request, body []byte) []byte {
	part := len(body) - w.size(r.blocks)
	if part > 0 && r.Last() {
		w.within, body = body[:part], body[part:]
	} else if part > 0 {
		w.before = body[len(body)-part:]
	}
	return body
}

// edgeDiffers reports whether the edge is held, and ends otherwise than the CDN has sent.
func (w *want) edgeDiffers() bool {
	return len(w.within) > 0 && w.have&w.edge() != 0 && !bytes.HasSuffix(w.Pieces[w.edge().First()], w.within)
}

// answered closes one, if it is open.
func (w *want) answered(to Range, bytes int) (r request, open bool) {
	i := slices.IndexFunc(w.open, func(r request) bool { return r.Range == to })
	if i < 0 {
		return r, false
	}
	r = w.open[i]
	w.open, w.fromCDN = slices.Delete(w.open, i, i+1), w.fromCDN+bytes
	return r, true
}
