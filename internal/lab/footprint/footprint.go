// Package footprint has an emulated viewer's memory fetched before the viewer runs.
//
// Among thousands, its memory has left the cache by its next turn, which would then wait for a hundred lines, one after another.
// Asked for all at once, they come fifty times as fast. So a driver keeps a list of where each viewer's parts lie.
// That is only a hint: one that is out of date costs time, and changes nothing. journal/a-viewers-cpu.md has the figures.
package footprint

import (
	"math/bits"
	"reflect"
	"slices"
	"strings"
	"unsafe"
)

const (
	lineSize = 64
	// A node is surveyed after its first turns, ever less often, and then once in surveyEvery.
	surveyEvery = 128
)

// ownPackages have the types of which each viewer has its own. Anything else may be shared, and changing on another core.
var ownPackages = []string{"/core/peer", "/core/serving", "/core/pacer", "/core/wire", "/core/mesh", "/lab/link", "math/rand"}

// coldTypes are so seldom read that to fetch them would cost more than it saves.
var coldTypes = []string{"neighbours.contact", "link.trackerClient", "pacer.departure"}

// Footprint is where one node's memory lies. The zero value is empty.
type Footprint struct {
	extents []extent
	turns   uint
}

// Prefetch asks for that memory, and does not wait for it.
func (f *Footprint) Prefetch() { prefetch(f.extents) }

// extent is some whole lines of memory. It keeps nothing alive.
type extent struct{ from, to uintptr }

// part is a field that leads to more memory, or else some that do not.
type part struct {
	offset, size uintptr
	kind         reflect.Kind // Invalid for those
	typ          reflect.Type
	elem         *layout
}

// layout is the parts of a type.
type layout struct {
	size  uintptr
	parts []part
}

// Surveyor finds the memory of nodes that are not running.
type Surveyor struct {
	layouts map[reflect.Type]*layout // nil for a type that is passed over
	seen    map[unsafe.Pointer]bool
	found   []extent
}

// NewSurveyor returns one for a single goroutine.
func NewSurveyor() *Surveyor {
	return &Surveyor{layouts: map[reflect.Type]*layout{}, seen: map[unsafe.Pointer]bool{}}
}

// Update comes after each of a node's turns, and now and then brings its footprint up to date.
func (s *Surveyor) Update(node any, f *Footprint) {
	if f.turns++; f.turns%surveyEvery != 0 && bits.OnesCount(f.turns) != 1 {
		return
	}
	clear(s.seen)
	s.found = s.found[:0]
	s.followValue(reflect.ValueOf(node))
	f.extents = append(f.extents[:0], s.found...)
}

func worthFetching(t reflect.Type) bool {
	if t.Kind() != reflect.Struct {
		return t.Kind() != reflect.Uint8 && t.Kind() != reflect.Slice // video
	}
	own := slices.ContainsFunc(ownPackages, func(p string) bool { return strings.Contains(t.PkgPath(), p) })
	return own && !slices.Contains(coldTypes, t.String()) || t.String() == "emulate.Viewer"
}

func (s *Surveyor) layoutOf(t reflect.Type) *layout {
	l, known := s.layouts[t]
	if known || !worthFetching(t) {
		s.layouts[t] = l
		return l
	}
	l = &layout{size: t.Size()}
	s.layouts[t] = l
	s.divide(l, t, 0)
	return l
}

// divide adds the parts of a field to a layout.
func (s *Surveyor) divide(l *layout, t reflect.Type, offset uintptr) {
	p := part{offset: offset, size: t.Size(), kind: t.Kind(), typ: t}
	switch {
	case p.kind == reflect.Struct:
		for field := range t.Fields() {
			s.divide(l, field.Type, offset+field.Offset)
		}
		return
	case p.kind == reflect.Pointer, p.kind == reflect.Slice, p.kind == reflect.Array && t.Elem().Kind() == reflect.Struct:
		p.elem = s.layoutOf(t.Elem())
	case p.kind != reflect.Interface:
		p.kind = reflect.Invalid
		if last := len(l.parts) - 1; last >= 0 && l.parts[last].kind == reflect.Invalid {
			l.parts[last].size = offset + p.size - l.parts[last].offset
			return
		}
	}
	l.parts = append(l.parts, p)
}

func (s *Surveyor) followValue(v reflect.Value) {
	if v.Kind() == reflect.Pointer {
		s.follow(v.UnsafePointer(), s.layoutOf(v.Type().Elem()))
	}
}

func (s *Surveyor) follow(at unsafe.Pointer, l *layout) {
	if at != nil && l != nil && !s.seen[at] {
		s.seen[at] = true
		s.walk(at, l)
	}
}

// walk notes a value's own bytes, and then what they lead to.
func (s *Surveyor) walk(value unsafe.Pointer, l *layout) {
	for i := range l.parts {
		if p := &l.parts[i]; p.kind != reflect.Array {
			s.note(uintptr(value)+p.offset, p.size)
		}
	}
	for i := range l.parts {
		switch p := &l.parts[i]; p.kind {
		case reflect.Pointer:
			s.follow(*(*unsafe.Pointer)(unsafe.Add(value, p.offset)), p.elem)
		case reflect.Interface:
			s.followValue(reflect.NewAt(p.typ, unsafe.Add(value, p.offset)).Elem().Elem())
		case reflect.Array:
			s.walkAll(unsafe.Add(value, p.offset), p.typ.Len(), p.elem)
		case reflect.Slice:
			items := *(*[]struct{})(unsafe.Add(value, p.offset))
			s.walkAll(unsafe.Pointer(unsafe.SliceData(items)), len(items), p.elem)
		}
	}
}

// walkAll passes over the items that begin with a line of zeros, which are probably not in use.
func (s *Surveyor) walkAll(first unsafe.Pointer, n int, l *layout) {
	if l == nil {
		return
	}
	if len(l.parts) == 1 && l.parts[0].kind == reflect.Invalid && l.size < lineSize {
		s.note(uintptr(first), uintptr(n)*l.size)
		return
	}
	for i := range uintptr(n) {
		if item := unsafe.Add(first, i*l.size); l.size < lineSize || *(*[lineSize]byte)(item) != [lineSize]byte{} {
			s.walk(item, l)
		}
	}
}

func (s *Surveyor) note(at, size uintptr) {
	if size == 0 {
		return
	}
	e := extent{at &^ (lineSize - 1), (at + size + lineSize - 1) &^ (lineSize - 1)}
	if last := len(s.found) - 1; last >= 0 && s.found[last].from <= e.from && e.from <= s.found[last].to {
		s.found[last].to = max(s.found[last].to, e.to)
	} else {
		s.found = append(s.found, e)
	}
}
