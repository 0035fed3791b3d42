package origin

import (
	"bytes"
	"testing"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
)

func TestTheLinkFileIsNeverTheLastBroadcasts(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g := newTeam(t, 3)
		old := g.members[0].tender.Text()
		for _, m := range g.members {
			m.stop()
		}
		share := func() {
			var secrets bytes.Buffer
			must(0, folder.Export(g.cfgs[0], &secrets))
			for _, cfg := range g.cfgs[1:] {
				must(folder.Import(cfg, bytes.NewReader(secrets.Bytes())))
			}
		}
		share()
		if link, err := folder.ReadLink(g.cfgs[1].Data); err != nil || link.String() != old {
			t.Errorf("the same broadcast was imported again, and the link is %v: %v", link, err)
		}
		must(folder.NewGroup(g.cfgs[0], lineup.Main))
		share()
		for i, cfg := range g.cfgs {
			if folder.Peek(cfg.Data).Has(folder.LinkFile) {
				t.Errorf("member %d still has a link, before the new broadcast has any", i)
			}
			g.start(i)
		}
		for i, m := range g.members {
			await(t, "each member has the link", func() bool { return m.tender.Text() != "" && isClosed(m.Linked()) })
			if link := must(folder.ReadLink(m.cfg.Data)).String(); link == old || link != m.tender.Text() {
				t.Errorf("member %d has the link %s, and the last was %s", i, link, old)
			}
		}
	})
}
