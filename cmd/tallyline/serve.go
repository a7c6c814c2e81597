package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/shop"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// leastPublicToken is the shortest token for a service that other machines can reach.
const leastPublicToken = 16

type serveOptions struct{ listen, tokenFile, webhook, secretFile string }

func serveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve --device DIR --token-file FILE",
		Short: "Serve this device to a shop's own programs, as JSON over HTTP",
		Long: `Serve this device to a shop's own programs, as JSON over HTTP: bills, receipts,
payments, refunds and events. It syncs by itself, and goes on selling with no signal.

Callers send "Authorization: Bearer TOKEN". Whoever has the token can spend from
the account. GET /v1/openapi.json describes every call.`,
		Example: `  tallyline serve --device till --token-file token
  tallyline serve --device till --token-file token --webhook http://127.0.0.1:3000/hooks --webhook-secret-file secret`,
		Args: cobra.NoArgs,
	}
	var o serveOptions
	cmd.Flags().StringVar(&o.listen, "listen", "127.0.0.1:7380", "the `HOST:PORT` to listen on; with no host it is 127.0.0.1")
	cmd.Flags().StringVar(&o.tokenFile, "token-file", "", "the `FILE` with the callers' token; it is made if it is missing")
	cmd.Flags().StringVar(&o.webhook, "webhook", "", "the `URL` to post each event to")
	cmd.Flags().StringVar(&o.secretFile, "webhook-secret-file", "", "the `FILE` with the secret that signs webhooks; it is made if it is missing")
	keepWallet := walletFlag(cmd)
	cli.Require(cmd, "token-file")
	return offline(cmd, func(d *device.Device, _ []string) (cli.Result, error) {
		if (o.webhook == "") != (o.secretFile == "") {
			return nil, cli.Usagef("give both --webhook and --webhook-secret-file, or neither")
		} else if d.Identity().Device == 0 {
			return nil, cli.Errorf(device.NotEnrolled, "the device is on no account yet; run `tallyline device add` again, or `tallyline device join`")
		} else if err := keepWallet(d); err != nil {
			return nil, err
		}
		lock := flock.New(filepath.Join(folderOf(cmd), "serving"))
		if alone, err := lock.TryLock(); err != nil || !alone { // two would each send every webhook
			return nil, cmp.Or(err, cli.Errorf(protocol.Busy, "another `tallyline serve` is running on this device; stop that one first"))
		}
		defer lock.Unlock()
		return nil, o.serve(cmd)
	})
}

type serving struct {
	Ready   bool               `json:"ready"`
	URL     string             `json:"url"`
	Account protocol.AccountID `json:"account"`
}

func (s serving) Text(w io.Writer) {
	fmt.Fprintf(w, "ready: serving account %s at %s\n", s.Account, s.URL)
}

func (o serveOptions) serve(cmd *cobra.Command) error {
	settings, err := configOf(folderOf(cmd))
	if err != nil {
		return err
	}
	settings.Roster = settings.Roster.Remembering() // so that receipts are verified side by side
	d, err := device.Open(folder.Open(folderOf(cmd)), settings)
	if err != nil {
		return err
	}
	config, err := o.readSecrets()
	if err != nil {
		return err
	}
	listener, err := o.open(config.Token)
	if err != nil {
		return err
	}
	defer listener.Close()
	transport := dial.New(dial.Options{})
	defer transport.Close()
	config.Device, config.Client, config.Stopping = d, client.New(d.Roster(), transport, client.Options{}), cmd.Context().Done()
	service, err := shop.New(config)
	if err != nil {
		return err
	} else if err := cli.Print(cmd, serving{true, "http://" + listener.Addr().String(), d.Identity().Account}); err != nil {
		return err
	}
	server := &http.Server{Handler: service.Handler(), ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 2 * time.Minute, WriteTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10}
	answering, stop := context.WithCancelCause(context.Background())
	go func() {
		if err := server.Serve(listener); err != http.ErrServerClosed {
			stop(cli.AfterResult(err))
		}
	}()
	context.AfterFunc(cmd.Context(), func() {
		grace, cancel := context.WithTimeout(answering, 2*client.FetchTimeout)
		defer cancel()
		_ = server.Shutdown(grace) // a caller that is cut off asks again
		stop(http.ErrServerClosed)
	})
	if service.Run(answering); context.Cause(answering) != http.ErrServerClosed {
		return context.Cause(answering)
	}
	return nil
}

func (o serveOptions) readSecrets() (config shop.Config, err error) {
	if config.Token, err = secretIn(o.tokenFile, rand.Text); err != nil || o.webhook == "" {
		return config, err
	}
	secret, err := secretIn(o.secretFile, shop.NewSecret)
	if err == nil {
		config.Webhook, err = shop.NewWebhook(o.webhook, secret)
	}
	return config, err
}

func (o serveOptions) open(token string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(o.listen)
	if err != nil {
		return nil, cli.Usagef("--listen must look like 127.0.0.1:7380")
	}
	address, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port))
	if err != nil {
		return nil, cli.Usagef("--listen: %v", err)
	} else if !address.IP.IsLoopback() && len(token) < leastPublicToken {
		return nil, cli.Usagef("other machines could guess so short a token; use %d characters or more, or name a new file", leastPublicToken)
	} else if !address.IP.IsLoopback() {
		slog.Warn("other machines can reach this service, and it does not encrypt; keep it on a private network, or behind an HTTPS proxy")
	}
	return net.ListenTCP("tcp", address)
}

// secretIn reads the one word in a file, after writing a fresh one if there is no such file.
func secretIn(path string, fresh func() string) (string, error) {
	const longest = 1024
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		if err := keyfile.Create(path, []byte(fresh()+"\n")); err != nil {
			return "", err
		}
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, longest+1))
	secret := strings.TrimSpace(string(text))
	if err == nil && (secret == "" || len(text) > longest || strings.ContainsFunc(secret, func(r rune) bool { return r <= ' ' || r > '~' })) {
		err = cli.Errorf(protocol.Malformed, "%s must hold one word of ASCII's letters, digits and punctuation; name a new file, and one is made", path)
	}
	return secret, err
}
