package web

import "bytes"

// Core returns the name and contents of the exported file that speaks the mesh's protocol. It is empty unless the page is [Built].
func Core() (name string, data []byte) {
	files, _ := load()
	return peer, files[peer].plain
}

// Needs returns the files without which a page cannot play, if its HTML shows that it was exported.
func Needs(html []byte) []string {
	if !bytes.Contains(html, []byte(`"`+script+`"`)) || !bytes.Contains(html, []byte(`"page.js"`)) {
		return nil
	}
	return []string{"page.js", script, peer}
}
