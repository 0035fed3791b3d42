package sim

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"unsafe"
)

type shape struct {
	name  string
	kind  reflect.Kind
	size  uintptr
	elem  *shape
	typ   reflect.Type
	edges []edge
	cold  [][2]uintptr
}
type edge struct {
	off uintptr
	*shape
}

var skip = strings.Split(os.Getenv("SKIP"), ",")
var Mode, _ = strconv.Atoi(os.Getenv("MODE"))
var Every, _ = strconv.Atoi(os.Getenv("EVERY"))
var stats = map[string]int{}
var statN int
var statMu sync.Mutex
var doStats = os.Getenv("STATS") != ""

func DumpStats() {
	var ks []string
	t := 0
	for k, v := range stats {
		ks = append(ks, k)
		t += v
	}
	sort.Slice(ks, func(i, j int) bool { return stats[ks[i]] > stats[ks[j]] })
	for _, k := range ks {
		if stats[k]/statN > 0 {
			fmt.Println(stats[k]/statN, k)
		}
	}
	if statN > 0 {
		fmt.Println("lines", t/statN)
	}
}

func own(t reflect.Type) bool {
	p := t.PkgPath()
	if slices.Contains(skip, t.String()) {
		return false
	}
	for _, s := range []string{"core/peer", "core/serving", "core/pacer", "lab/link", "math/rand", "core/wire", "core/mesh", "core/servers"} {
		if strings.Contains(p, s) {
			return true
		}
	}
	return t.String() == "emulate.Viewer"
}

type surveyor struct {
	shapes map[reflect.Type]*shape
	seen   map[unsafe.Pointer]bool
	lines  []uintptr
	count  bool
}

func (s *surveyor) shapeOf(t reflect.Type) *shape {
	if sh, ok := s.shapes[t]; ok {
		return sh
	}
	sh := &shape{name: t.String(), kind: t.Kind(), size: t.Size(), typ: t}
	s.shapes[t] = sh
	s.edges(sh, t, 0)
	return sh
}

func (s *surveyor) edges(sh *shape, t reflect.Type, off uintptr) {
	switch t.Kind() {
	case reflect.Struct:
		for i := range t.NumField() {
			f := t.Field(i)
			if slices.Contains(skip, t.String()+"."+f.Name) {
				sh.cold = append(sh.cold, [2]uintptr{off + f.Offset, off + f.Offset + f.Type.Size()})
				continue
			}
			s.edges(sh, f.Type, off+f.Offset)
		}
	case reflect.Array:
		if k := t.Elem().Kind(); k == reflect.Struct || k == reflect.Pointer {
			for i := range t.Len() {
				s.edges(sh, t.Elem(), off+uintptr(i)*t.Elem().Size())
			}
		}
	case reflect.Pointer:
		if own(t.Elem()) {
			sh.edges = append(sh.edges, edge{off, &shape{kind: reflect.Pointer, elem: s.shapeOf(t.Elem())}})
		}
	case reflect.Slice:
		if e := t.Elem(); e.Kind() != reflect.Uint8 && (e.Kind() != reflect.Struct || own(e)) && !slices.Contains(skip, t.String()) {
			sh.edges = append(sh.edges, edge{off, &shape{kind: reflect.Slice, elem: s.shapeOf(e)}})
		}
	case reflect.Interface:
		sh.edges = append(sh.edges, edge{off, &shape{kind: reflect.Interface, typ: t}})
	}
}

func (s *surveyor) span(p unsafe.Pointer, from, to uintptr, name string, zeros bool) {
	for from < to {
		next := min(to, from+64-(uintptr(p)+from)%64)
		nz := zeros
		for _, b := range unsafe.Slice((*uint32)(unsafe.Add(p, from)), (next-from)/4) {
			if nz = nz || b != 0; nz {
				break
			}
		}
		if l := (uintptr(p) + from) &^ 63; nz && (len(s.lines) == 0 || s.lines[len(s.lines)-1] != l) {
			s.lines = append(s.lines, l)
			if s.count {
				stats[name]++
			}
		}
		from = next
	}
}

func (s *surveyor) visit(p unsafe.Pointer, sh *shape) {
	from := uintptr(0)
	for _, c := range sh.cold {
		s.span(p, from, c[0], sh.name, false)
		from = c[1]
	}
	s.span(p, from, sh.size, sh.name, sh.size < 700 && sh.name != "window.pieces" && sh.name != "link.outgoing" && sh.name != "link.waiting")
	for _, e := range sh.edges {
		at := unsafe.Add(p, e.off)
		switch e.kind {
		case reflect.Pointer:
			s.follow(*(*unsafe.Pointer)(at), e.elem)
		case reflect.Slice:
			h := *(*[]byte)(at)
			if len(h) == 0 && cap(h) > 0 && Mode&8 != 0 {
				s.span(unsafe.Pointer(unsafe.SliceData(h)), 0, min(128, uintptr(cap(h))*e.elem.size), "empty "+e.elem.name, true)
			}
			for i := range len(h) {
				s.visit(unsafe.Add(unsafe.Pointer(unsafe.SliceData(h)), uintptr(i)*e.elem.size), e.elem)
			}
		case reflect.Interface:
			if v := reflect.NewAt(e.typ, at).Elem().Elem(); v.Kind() == reflect.Pointer {
				t := v.Type().Elem()
				sh, ok := s.shapes[t]
				if !ok {
					if own(t) {
						sh = s.shapeOf(t)
					} else {
						s.shapes[t] = nil
					}
				}
				if sh != nil {
					s.follow(v.UnsafePointer(), sh)
				}
			}
		}
	}
}

func (s *surveyor) follow(p unsafe.Pointer, sh *shape) {
	if p != nil && !s.seen[p] {
		s.seen[p] = true
		s.visit(p, sh)
	}
}

func (s *surveyor) survey(node any, into []uintptr, count bool) []uintptr {
	if s.shapes == nil {
		s.shapes, s.seen = map[reflect.Type]*shape{}, map[unsafe.Pointer]bool{}
	}
	v := reflect.ValueOf(node)
	if v.Type().String() != "*emulate.Viewer" {
		return nil
	}
	if s.count = count && doStats; s.count {
		statMu.Lock()
		defer statMu.Unlock()
		statN++
	}
	clear(s.seen)
	s.lines = into[:0]
	s.follow(v.UnsafePointer(), s.shapeOf(v.Type().Elem()))
	return s.lines
}

//go:noescape
func prefetch0(lines []uintptr)

//go:noescape
func prefetch1(lines []uintptr)
var Burst, _ = strconv.Atoi(os.Getenv("BURST"))
