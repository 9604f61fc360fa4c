package dag

// IsCompacted reports whether the panorama holds only its differences from its base.
func (p *Panorama) IsCompacted() bool { return p.entries == nil }
