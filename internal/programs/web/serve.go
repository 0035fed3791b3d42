package web

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"layermesh/internal/network/httpd"
)

// longestLoad is the slowest that the player may be expected to load. Beyond that,
// new visitors are asked to wait, so that those who have begun can finish.
const longestLoad = 15 * time.Second

// busyPage reloads itself, since a browser fetches nothing for a Refresh of an address with a fragment, as every link has.
// It waits a second longer than the header, which could otherwise cancel the reload.
const busyPage = `<!doctype html><html lang="en"><meta name="viewport" content="width=device-width"><title>Live broadcast</title>
<body style="background:#0b0f17;color:#e9eef7;font:18px system-ui;text-align:center;padding:30vh 1em">
Many people are arriving at once. This page will try again by itself.
<script>setTimeout(() => location.reload(), (%d + 1) * 1000)</script>`

// inlined returns the page with its style and scripts in it, which saves two or three round trips.
// An export keeps them apart, since its host may have a policy that allows nothing inline.
func inlined(files map[string]file) file {
	page := strings.NewReplacer(
		`<script src="hint.js">`, "<script>"+string(files["hint.js"].plain),
		`<script type="module" src="page.js"></script>`, "",
		`<link rel="modulepreload" href="`+script+`">`, `<base href="built/">`, // where the script looks for its files
		"</body>", `<script type="module" async>`+string(files["page.js"].plain)+`</script><script type="module">`+string(files[script].plain)+"</script></body>",
		`<link rel="stylesheet" href="page.css">`, "<style>"+string(files["page.css"].plain)+"</style>",
	).Replace(string(files[index].plain))
	return newFile(files[index].kind, []byte(page))
}

type server struct {
	files    map[string]file
	forecast func(r *http.Request, bytes int) time.Duration
}

// Handler serves the page. Behind an [httpd.Gate], it asks a crowd to wait.
func Handler() http.Handler {
	files, err := load()
	if err != nil {
		apology := fmt.Appendf(nil, "Sorry: %v.\nYou can still watch with: layermesh watch 'THE WHOLE LINK' -o - | ffplay -threads 2 -\n", err)
		files = map[string]file{index: newFile("text/plain; charset=utf-8", apology)}
	} else {
		files[index] = inlined(files)
	}
	return &server{files, httpd.Forecast}
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// Some chat programs escape a link's #, and the browser then asks for all of it.
	if _, fields, escaped := strings.Cut(r.RequestURI, "/%23key="); escaped {
		w.Header().Set("Location", "/#key="+fields)
		w.WriteHeader(http.StatusFound)
		return
	}
	name, header := cmp.Or(strings.TrimPrefix(r.URL.Path, "/"), index), w.Header()
	f, ok := s.files[name]
	cached := ok && strings.Contains(r.Header.Get("If-None-Match"), f.etag)
	if name == peer && r.Method == http.MethodGet && !cached {
		httpd.NoteDownload(r)
	}
	load := s.forecast(r, len(s.files[peer].plain))
	switch {
	case !ok:
		http.NotFound(w, r)
		return
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		http.Error(w, "use GET", http.StatusMethodNotAllowed)
		return
	case name == index && load > longestLoad, name == peer && load > 2*longestLoad: // the second, for those who skip the page
		wait := int((longestLoad/3 + rand.N(longestLoad)).Seconds())
		header.Set("Refresh", fmt.Sprint(wait))
		header.Set("Content-Type", kinds[".html"])
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprintf(w, busyPage, wait)
		return
	}

	// A returning viewer asks each time, but downloads only what has changed.
	header.Set("Cache-Control", "no-cache")
	header.Set("ETag", f.etag)
	header.Set("Vary", "Accept-Encoding")
	if cached {
		w.WriteHeader(http.StatusNotModified)
		return
	}
	body := f.plain
	if f.brotli != nil && httpd.Accepts(r, "br") {
		header.Set("Content-Encoding", "br")
		body = f.brotli
	} else if f.zipped != nil && httpd.Accepts(r, "gzip") {
		header.Set("Content-Encoding", "gzip")
		body = f.zipped
	}
	header.Set("Content-Type", f.kind)
	header.Set("Content-Length", fmt.Sprint(len(body)))
	if r.Method == http.MethodGet {
		w.Write(body) // a visitor who has gone needs no more
	}
}
