package main

import (
	"sync"

	"layermesh/internal/programs/web"
)

// heaviest returns the path of the page's largest file.
var heaviest = sync.OnceValue(func() string {
	name, _ := web.Core()
	return name
})
