package rtc

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"time"
)

// Fingerprint returns the hash by which viewers know the tracker that has a secret, as [transport.TrackerSecret] gives it.
func Fingerprint(secret []byte) [sha256.Size]byte {
	return sha256.Sum256(trackerCertificate(secret).Certificate[0])
}

// trackerCertificate returns the same one for the same secret, in every release: links hold its hash.
// Each visit is sent it, so it has a key and as little else as browsers will read. WebRTC checks only the hash, and it is not even signed.
func trackerCertificate(secret []byte) tls.Certificate {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret)
	if err != nil { // one number in four billion is no key
		next := sha256.Sum256(secret)
		return trackerCertificate(next[:])
	}
	public, _ := x509.MarshalPKIXPublicKey(key.Public()) // which knows the curve
	algorithm := pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 2, 840, 10045, 4, 3, 2}}
	type body struct {
		Serial    int
		Algorithm pkix.AlgorithmIdentifier
		Issuer    pkix.RDNSequence
		Life      []time.Time
		Subject   pkix.RDNSequence
		Key       asn1.RawValue
	}
	name := pkix.Name{CommonName: "m"}.ToRDNSequence()
	der, _ := asn1.Marshal(struct { // of types that it knows
		Body      body
		Algorithm pkix.AlgorithmIdentifier
		Signature asn1.BitString
	}{
		Body: body{
			Serial:    int(be.Uint32(public[len(public)-4:]) >> 1), // Firefox refuses a second certificate with the same issuer and serial number
			Algorithm: algorithm, Issuer: name, Subject: name, Key: asn1.RawValue{FullBytes: public},
			Life: []time.Time{time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2049, 1, 1, 0, 0, 0, 0, time.UTC)},
		},
		Algorithm: algorithm, Signature: asn1.BitString{Bytes: []byte{0}, BitLength: 8},
	})
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}
