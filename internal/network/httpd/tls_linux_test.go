package httpd

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestADiskThatHangsHoldsUpNoHandshake(t *testing.T) {
	certFile, keyFile := filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	cert, key := issue(1)
	os.WriteFile(certFile, cert, 0o600)
	os.WriteFile(keyFile, key, 0o600)
	config := must(TLS(certFile, keyFile, quiet))
	os.Remove(certFile)
	must(0, syscall.Mkfifo(certFile, 0o600))
	defer must(os.OpenFile(certFile, os.O_RDWR, 0)).Close() // a read waits until then
	for range 2 {
		if must(config.GetCertificate(nil)).Leaf.SerialNumber.Int64() != 1 {
			t.Error("the old certificate was not served")
		}
	}
}
