package rtc

// pion's DTLS takes a goroutine and a dozen allocations for each record, so it makes only the handshake. After that,
// records are framed here, as RFC 6347, 5288 and 7905 lay them out. The ciphers are Go's, and the derivation of keys and
// the check for replays are pion's. TestRecordsAreThoseThatPionMakes holds the framing to pion's, byte for byte.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/gob"
	"errors"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/prf"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
	"github.com/pion/transport/v5/replaydetector"
	"golang.org/x/crypto/chacha20poly1305"
)

const (
	dtlsVersion = 0xfefd
	epoch       = 1 // of every record after the handshake
	// replayWindow is how far a record may be overtaken.
	replayWindow = 256

	nonceLen  = 12
	numberLen = 8 // a record's epoch and sequence number
)

var be = binary.BigEndian

// suite is how a cipher suite protects records.
type suite struct {
	keyLen, ivLen int
	shown         int // bytes of the nonce that each record carries
	cipher        func(key []byte) (cipher.AEAD, error)
}

const (
	// chaCha is preferred, since it has no nonce in the packet. That saves 8 bytes in each: 1% of all upload.
	chaCha = dtls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256
	aesGCM = dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256
)

var suites = map[dtls.CipherSuiteID]suite{
	chaCha: {keyLen: chacha20poly1305.KeySize, ivLen: nonceLen, cipher: chacha20poly1305.New},
	aesGCM: {keyLen: 16, ivLen: nonceLen - numberLen, shown: numberLen, cipher: func(key []byte) (cipher.AEAD, error) {
		block, err := aes.NewCipher(key)
		if err != nil {
			return nil, err
		}
		return cipher.NewGCM(block)
	}},
}

// agreement is what a handshake has settled, under the names with which pion exports it.
type agreement struct {
	CipherSuiteID             uint16
	MasterSecret              []byte
	LocalRandom, RemoteRandom [32]byte
	IsClient                  bool
	SequenceNumber            uint64 // of the next record to be sent
}

// agreementOf needs a connection that will send nothing more.
func agreementOf(c *dtls.Conn) (a agreement, err error) {
	state, _ := c.ConnectionState() // if there is none, it cannot be exported
	exported, err := state.MarshalBinary()
	if err != nil {
		return a, err
	}
	err = gob.NewDecoder(bytes.NewReader(exported)).Decode(&a)
	return a, err
}

// keys protect one connection's records.
type keys struct {
	agreed   agreement
	own, far direction
	shown    int
	next     uint64 // sequence number
	newest   uint64 // of the far end's
	seen     replaydetector.CheckAccepter

	// What the ciphers are lent, which would otherwise be allocated each time.
	nonce [nonceLen]byte
	bound [recordHeader]byte
}

type direction struct {
	cipher.AEAD
	iv [nonceLen]byte
}

func newKeys(a agreement) (*keys, error) {
	s, known := suites[dtls.CipherSuiteID(a.CipherSuiteID)]
	if !known || len(a.MasterSecret) == 0 || a.SequenceNumber == 0 { // the handshake's last record was number 0
		return nil, errors.New("pion has not exported the DTLS keys")
	}
	k := &keys{agreed: a, shown: s.shown, next: a.SequenceNumber, seen: replaydetector.New(replayWindow, recordlayer.MaxSequenceNumber).(replaydetector.CheckAccepter)}
	client, server, clientRandom, serverRandom := &k.own, &k.far, a.LocalRandom, a.RemoteRandom
	if !a.IsClient {
		client, server, clientRandom, serverRandom = server, client, serverRandom, clientRandom
	}
	derived, err := prf.GenerateEncryptionKeys(a.MasterSecret, clientRandom[:], serverRandom[:], 0, s.keyLen, s.ivLen, sha256.New)
	if err != nil {
		return nil, err
	}
	copy(client.iv[:], derived.ClientWriteIV)
	copy(server.iv[:], derived.ServerWriteIV)
	if client.AEAD, err = s.cipher(derived.ClientWriteKey); err == nil {
		server.AEAD, err = s.cipher(derived.ServerWriteKey)
	}
	return k, err
}

// front and overhead return the bytes that a record has before its content, and in all.
func (k *keys) front() int    { return recordHeader + k.shown }
func (k *keys) overhead() int { return k.front() + k.own.Overhead() }

// lend returns the nonce for a number, and the additional data for a record with this header and length of content.
func (k *keys) lend(d *direction, number, header []byte, length int) (nonce, bound []byte) {
	k.nonce = d.iv
	subtle.XORBytes(k.nonce[nonceLen-numberLen:], d.iv[nonceLen-numberLen:], number)
	return k.nonce[:], be.AppendUint16(append(append(k.bound[:0], header[3:3+numberLen]...), header[:3]...), uint16(length))
}

// seal builds a record in buffer. Its content may already be in place there, after [keys.front].
// A connection would need ninety years at a gigabit to use up the sequence numbers.
func (k *keys) seal(buffer []byte, kind byte, content []byte) []byte {
	b := be.AppendUint64(be.AppendUint16(append(buffer[:0], kind), dtlsVersion), epoch<<48+k.next)
	number := b[3:]
	b = append(be.AppendUint16(b, uint16(k.overhead()-recordHeader+len(content))), number[:k.shown]...)
	k.next++
	nonce, bound := k.lend(&k.own, number, b, len(content))
	return k.own.Seal(b, nonce, content, bound)
}

// open puts a record's content in buffer, unless it is not genuine or has been seen before.
func (k *keys) open(buffer, record []byte) (content []byte, ok bool) {
	if len(record) < recordHeader {
		return nil, false
	}
	unseen := k.seen.CheckSeq(numberOf(record))
	if !unseen.Passed() {
		return nil, false
	}
	if content, ok = k.decipher(buffer, record); ok {
		k.seen.Accept(unseen)
		k.newest = max(k.newest, numberOf(record))
	}
	return content, ok
}

func numberOf(record []byte) uint64 { return be.Uint64(record[3:]) & recordlayer.MaxSequenceNumber }

// decipher is open, but does not ask or note whether the record has been seen.
func (k *keys) decipher(buffer, record []byte) (content []byte, ok bool) {
	if len(record) < k.overhead() || be.Uint16(record[3:]) != epoch || recordLen(record) != len(record) {
		return nil, false
	}
	number := record[3 : 3+numberLen]
	if k.shown > 0 {
		number = record[recordHeader:k.front()]
	}
	nonce, bound := k.lend(&k.far, number, record, len(record)-k.overhead())
	content, err := k.far.Open(buffer[:0], nonce, record[k.front():], bound)
	return content, err == nil
}
