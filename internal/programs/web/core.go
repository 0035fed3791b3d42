package web

// Core returns the name and contents of the exported file that speaks the mesh's protocol. It is empty unless the page is [Built].
func Core() (name string, data []byte) {
	files, _ := load()
	return peer, files[peer].plain
}
