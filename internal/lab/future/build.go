package future

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// edit is one difference between today's source and the next version's.
type edit struct{ file, old, new string }

const imported = "import (\n\t\"layermesh/internal/lab/future\"\n"

// edits change only what is sent. Their files are under internal.
var edits = []edit{
	{"network/transport/message.go", "import (\n", imported},
	{"network/transport/message.go", "\t\tp.Send(Control, msg)\n", `
		p.Send(Control, future.Message(msg))
		if msg[0] == msgProof || msg[0] == msgChallenge || msg[0] == byte(wire.KindHello) {
			tellNews(p, future.Kinds())
		} else if msg[0] == byte(wire.KindIntroduction) {
			tellNews(p, append(future.Kinds(), future.Bulletin()))
		}
`},
	{"network/transport/message.go", "\tif g, ok := p.(Gatherer); ok {\n", `
	if kind := wire.KindOf(f); kind == wire.KindAdvert {
		defer tellNews(p, future.News())
	} else if kind == wire.KindSubscribe {
		tellNews(p, future.Kinds())
		p.Send(Bulk, []byte{future.TransportKind})
	}
	f.Head = future.Ridden(f.Head)
	if g, ok := p.(Gatherer); ok {
`},
	{"network/transport/message.go", "\nfunc isFrame(", `
func tellNews(p Pipe, frames [][]byte) {
	for _, msg := range append(frames, []byte{future.TransportKind, 1, 2, 3}) {
		p.Send(Control, msg)
	}
}

func isFrame(`},
	{"network/transport/usher.go", "import (\n", imported},
	{"network/transport/usher.go", "[]byte{msgChallenge}, challenge)", "future.Message(append([]byte{msgChallenge}, challenge...)))"},
	{"core/peer/cdn/news.go", "import (\n", imported},
	{"core/peer/cdn/news.go", "\tif e.Notice.Until != 0 {\n", `
	for _, frame := range append(future.Kinds(), future.Bulletin()) {
		add(frame)
	}
	plain := add
	add = func(frame []byte) { plain(future.Message(frame)) }
	if e.Notice.Until != 0 {
`},

	// What is signed: a manifest's extras, and the bulletins.
	{"network/extras/extras.go", "\tvar lines []byte\n", "\tb = appendField(append(b, 200), []byte(\"soon\"))\n\tvar lines []byte\n"},
	{"core/servers/servers.go", "\tb := appendField(nil, []byte(l.CDN))\n", "\tb := append(appendField(nil, []byte(l.CDN)), 200, 200, 1, 1, 'a', 1, 'b')\n"},
	{"network/programme/encoding.go", "\t\tb = append(b, m.Title...)\n\t}\n", "\t\tb = append(b, m.Title...)\n\t}\n\tb = append(b, 0, 1, 2, 3)\n"},

	// Between members: a field in every object, on the disk too, and a kind.
	{"ledger/book.go", "\treturn bytes.Join(append([][]byte{prefix, line,",
		"\tline = bytes.ReplaceAll(line, []byte(`{\"`), []byte(`{\"Soon\":[1],\"`))\n\treturn bytes.Join(append([][]byte{prefix, line,"},
	{"ledger/member.go", "\tm.host.Send(to, Quick, pack([]byte{kindBeacon}, b))\n",
		"\tm.host.Send(to, Quick, pack([]byte{kindBeacon}, b))\n\tm.host.Send(to, Quick, pack([]byte{200}, b))\n"},
	{"ledger/group/identity.go", "NextProtos: protocols,", "NextProtos: append([]string{\"layermesh-group-soon/\" + want}, protocols...),"},
}

// sources returns the files that differ, by their paths, given the module's folder.
func sources(module string) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range edits {
		path := filepath.Join(module, "internal", e.file)
		if files[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(text)
		}
		if n := strings.Count(files[path], e.old); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times; bring the edits in lab/future up to date", e.file, e.old, n)
		}
		files[path] = strings.Replace(files[path], e.old, e.new, 1)
	}
	return files, nil
}

// Build compiles the next version of layermesh into a folder, from the module in another, and returns its path. Both are absolute.
func Build(module, into string) (string, error) {
	files, err := sources(module)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(into, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay, program := filepath.Join(into, "overlay.json"), filepath.Join(into, "layermesh")
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // strings can be encoded
	if err := os.WriteFile(overlay, text, 0o600); err != nil {
		return "", err
	}
	cmd := exec.Command("go", "build", "-C", module, "-trimpath", "-overlay", overlay, "-o", program, "./cmd/layermesh")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return program, nil
}
