package webcert

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/acme"

	"ferrowmere.coop/tallyline/internal/platform/keyfile"
)

const (
	// validationGap keeps failures below Let's Encrypt's limit of five an hour, however often the node restarts.
	validationGap = 15 * time.Minute
	// orderPatience bounds one exchange with the authority.
	orderPatience = 5 * time.Minute
)

// savedFile holds the key and the chain.
func (k *Keeper) savedFile() string { return filepath.Join(k.dir, strings.ToLower(k.config.ACMEHost)) }

// validatedFile is as old as the last request for a validation.
func (k *Keeper) validatedFile() string { return filepath.Join(k.dir, "last-validation") }

// renewIfDue gets a new certificate once a third of the old one's life is left.
func (k *Keeper) renewIfDue(ctx context.Context) error {
	if current := k.current.Load(); current != nil {
		if left, life := lifeOf(current); left > life/3 {
			return nil
		}
	}
	if last, err := os.Stat(k.validatedFile()); err == nil && time.Since(last.ModTime()) < validationGap {
		wait := min(validationGap, validationGap-time.Since(last.ModTime()))
		k.log.Info("waiting before asking the ACME authority again", "wait", wait.Round(time.Second))
		sleep(ctx, wait)
	}
	ctx, cancel := context.WithTimeout(ctx, orderPatience)
	defer cancel()
	text, err := k.obtain(ctx)
	if err != nil {
		return err
	}
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return err
	}
	k.current.Store(&pair)
	k.log.Info("a new web certificate", "expires", pair.Leaf.NotAfter)
	return keyfile.Replace(k.savedFile(), text)
}

// obtain returns a new key and its chain, in PEM.
func (k *Keeper) obtain(ctx context.Context) ([]byte, error) {
	authority, err := k.signIn(ctx)
	if err != nil {
		return nil, err
	}
	order, err := authority.AuthorizeOrder(ctx, acme.DomainIDs(k.config.ACMEHost))
	if err != nil {
		return nil, err
	}
	for _, url := range order.AuthzURLs {
		if err := k.validate(ctx, authority, url); err != nil {
			return nil, err
		}
	}
	if _, err := authority.WaitOrder(ctx, order.URI); err != nil {
		return nil, err
	}
	key, text, err := newKey()
	if err != nil {
		return nil, err
	}
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{k.config.ACMEHost}}, key)
	if err != nil {
		return nil, err
	}
	chain, _, err := authority.CreateOrderCert(ctx, order.FinalizeURL, request, true)
	for _, certificate := range chain {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return text, err
}

// signIn uses the node's account at the authority, and makes one if its key is missing or damaged.
func (k *Keeper) signIn(ctx context.Context) (*acme.Client, error) {
	var key *ecdsa.PrivateKey
	file := filepath.Join(k.dir, "acme_account+key")
	text, err := os.ReadFile(file)
	if block, _ := pem.Decode(text); block != nil {
		key, err = x509.ParseECPrivateKey(block.Bytes)
	}
	if key == nil {
		if key, text, err = newKey(); err == nil {
			err = errors.Join(os.MkdirAll(k.dir, 0o700), keyfile.Replace(file, text))
		}
	}
	if err != nil {
		return nil, err
	}
	authority := &acme.Client{Key: key, DirectoryURL: k.config.ACMEDirectory, HTTPClient: &http.Client{Transport: new(orderFinder)}}
	if _, err = authority.Register(ctx, new(acme.Account), acme.AcceptTOS); errors.Is(err, acme.ErrAccountAlreadyExists) {
		err = nil
	}
	return authority, err
}

// validate proves to the authority that the name leads here. Its error has the authority's own words.
func (k *Keeper) validate(ctx context.Context, authority *acme.Client, url string) error {
	wanted, err := authority.GetAuthorization(ctx, url)
	if err != nil || wanted.Status == acme.StatusValid {
		return err
	}
	i := slices.IndexFunc(wanted.Challenges, func(c *acme.Challenge) bool { return c.Type == "tls-alpn-01" })
	if i < 0 {
		return errors.New("the authority does not offer the challenge tls-alpn-01")
	}
	answer, err := authority.TLSALPN01ChallengeCert(wanted.Challenges[i].Token, k.config.ACMEHost)
	if err != nil {
		return err
	}
	k.challenge.Store(&answer)
	defer k.challenge.Store(nil)
	if err := keyfile.Replace(k.validatedFile(), nil); err != nil {
		return err
	}
	if _, err = authority.Accept(ctx, wanted.Challenges[i]); err == nil {
		_, err = authority.WaitAuthorization(ctx, url)
	}
	return err
}

func newKey() (key *ecdsa.PrivateKey, text []byte, err error) {
	if key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
		return nil, nil, err
	}
	encoded, err := x509.MarshalECPrivateKey(key)
	return key, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encoded}), err
}
