package neighbours_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestAViewerWhoseDownloadIsFullKeepsOnlyOneIdleChild(t *testing.T) {
	for name, c := range map[string]struct {
		behind bool
		room   admission.Room
		kept   int
	}{
		"behind":          {true, 4, 1},
		"keeping up":      {false, 4, 4},
		"in a tight mesh": {true, admission.TightCover, 4},
	} {
		v := newViewer(t, 10*fast, 5)
		v.fares.Narrow = true
		var children []mesh.Addr
		for range 4 {
			children = append(children, v.stranger())
			v.subscribe(children[len(children)-1])
		}
		v.fares.Behind, v.fares.Room = c.behind, c.room
		show := script.Final()
		for n := range uint32(30) {
			v.Server.Open(show.Segment(show.First + n).Manifest)
			for _, child := range v.Server.Children() {
				if err := v.Server.Request(v.Now, child, mesh.Frame{Head: (&wire.Request{Aim: 1}).Append(nil)}); err != nil {
					t.Fatal(err)
				}
			}
			v.run(time.Second)
		}
		if kept := len(v.Server.Children()); kept != c.kept {
			t.Errorf("%s: it kept %d of %d", name, kept, len(children))
		}
		if v.subscribe(v.stranger()); c.kept == 1 && len(v.Server.Children()) > 1 {
			t.Errorf("%s: it took another", name)
		}
	}
}
