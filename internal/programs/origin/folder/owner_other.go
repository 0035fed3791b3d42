//go:build !unix

package folder

// checkOwner has nothing to do where a new file takes its folder's permissions.
func checkOwner(string) error { return nil }
