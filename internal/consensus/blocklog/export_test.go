package blocklog

import "ferrowmere.coop/tallyline/internal/platform/disk"

var LogFileFormat = logFileFormat

func (l *Log) Series() disk.Series { return l.series }
func (l *Log) BundleCount() int    { return len(l.bundles) }
func (l *Log) DigestCount() int    { return len(l.sequenced) }
