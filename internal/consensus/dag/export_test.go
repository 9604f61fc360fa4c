package dag

// IsCompacted reports whether the panorama holds only its differences from its base.
func (p *Panorama) IsCompacted() bool { return p.entries == nil }

// GetWindowCertificate returns the certificate that unit needs for rule V5, or nil.
func (d *DAG) GetWindowCertificate(unit *Unit) *WindowCertificate { return d.windows[unit] }
