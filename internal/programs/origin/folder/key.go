package folder

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"layermesh/internal/ledger/store"
	"layermesh/internal/network/textfile"
)

// newKey returns a key file's contents.
func newKey() []byte {
	_, key, _ := ed25519.GenerateKey(nil) // the system's randomness cannot fail
	return encodeKey(key)
}

// encodeKey writes PKCS #8 in PEM, as OpenSSL does.
func encodeKey(key ed25519.PrivateKey) []byte {
	der, _ := x509.MarshalPKCS8PrivateKey(key) // it cannot fail for a key of this type
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

// decodeKey returns nil for anything else.
func decodeKey(text []byte) ed25519.PrivateKey {
	block, _ := pem.Decode(text)
	if block == nil {
		return nil
	}
	parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
	key, _ := parsed.(ed25519.PrivateKey)
	return key
}

// CreateKey writes a new signing key to a file that must not exist.
func CreateKey(path string) (ed25519.PrivateKey, error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return nil, fmt.Errorf("%s already exists, and links may depend on it; name another file", path)
	} else if err != nil {
		return nil, fmt.Errorf("%w; name a file that you can write", err)
	}
	_, err = f.Write(newKey())
	if err = errors.Join(err, f.Sync(), f.Close(), store.SyncDir(filepath.Dir(path))); err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	return ReadKey(path)
}

// ReadKey reads a signing key.
func ReadKey(path string) (ed25519.PrivateKey, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the signing key: %w; restore it, or make one with `layermesh keygen %s`", err, path)
	}
	if key := decodeKey(text); key != nil {
		return key, nil
	}
	return nil, fmt.Errorf("%s is not an Ed25519 key in PEM; restore it, or make another with `layermesh keygen`", path)
}

// Derive returns a secret that is the same at every member, and says nothing of the signing key.
func Derive(key ed25519.PrivateKey, purpose string) []byte {
	mac := hmac.New(sha256.New, key.Seed())
	fmt.Fprint(mac, "layermesh ", purpose)
	return mac.Sum(nil)
}
