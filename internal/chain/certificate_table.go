package chain

// CertificateTable holds, at index t, the highest certificate with at least threshold t, or nil.
type CertificateTable [MaxThreshold + 1]*Certificate

// AddCertificate records a certificate that has threshold.
func (t *CertificateTable) AddCertificate(certificate *Certificate, threshold Percent) {
	for percent := range min(threshold, MaxThreshold) + 1 {
		if held := t[percent]; held == nil || held.Commit.Height <= certificate.Commit.Height {
			t[percent] = certificate
		}
	}
}

// CloneCertificates releases the DAG of the last era, which the certificate of a threshold that is no longer reached would retain.
func (t *CertificateTable) CloneCertificates() {
	var original, clone *Certificate
	for threshold, certificate := range t {
		if certificate == nil {
			break
		}
		if certificate != original {
			original, clone = certificate, certificate.Clone()
		}
		t[threshold] = clone
	}
}
