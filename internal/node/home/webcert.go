package home

// WebCertificate says where the certificate for browsers comes from: two files, or an ACME
// authority. With neither, the web port speaks plain HTTP, which is for loopback.
// Browsers need one to reach the node from a public wallet. There is none by default, since only the operator can get one.
// Set it on any public node that has no proxy. journal/bugs.md has the one trial of ACME.
type WebCertificate struct {
	// CertFile and KeyFile are PEM. A renewal is noticed within ten seconds.
	CertFile string `json:"cert_file,omitempty"`
	KeyFile  string `json:"key_file,omitempty"`

	// ACMEHost is the name to get a certificate for, which accepts the authority's terms.
	// The authority checks it on port 443, so that must lead to the web port.
	ACMEHost string `json:"acme_host,omitempty"`
	// ACMEDirectory is the authority's URL, if it is not Let's Encrypt.
	ACMEDirectory string `json:"acme_directory,omitempty"`
}
