package steward

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/protocol"
)

// BadCSV is the refusal of a list of members. Its message names the line.
const BadCSV protocol.Code = "bad_csv"

// ParseMembers reads a CSV of members. An opening's Recovery is zero where the
// member has brought no key.
func ParseMembers(text []byte) (members []protocol.Opening, err error) {
	err = readCSV(text, []string{"name", "limit"}, func(_ int, cell func(string) string) error {
		member, err := parseMember(cell)
		members = append(members, member)
		return err
	})
	return members, err
}

// readCSV calls take for each line after the first, which must name the columns that are needed.
func readCSV(text []byte, needed []string, take func(line int, cell func(column string) string) error) error {
	rows := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff")))) // spreadsheets' byte order mark
	if first, _, _ := bytes.Cut(text, []byte("\n")); bytes.Count(first, []byte(";")) > bytes.Count(first, []byte(",")) {
		rows.Comma = ';' // as spreadsheets write where numbers have a decimal comma
	}
	header, err := rows.Read()
	for i := range header {
		header[i] = strings.ToLower(strings.TrimSpace(header[i]))
	}
	if err != nil || slices.ContainsFunc(needed, func(column string) bool { return !slices.Contains(header, column) }) {
		return protocol.Errorf(BadCSV, "the first line must name the columns: %s", strings.Join(needed, ", "))
	}
	for i, column := range header {
		if slices.Contains(needed, column) && slices.Index(header, column) < i {
			return protocol.Errorf(BadCSV, "line 1: two columns are called %s; rename one", column)
		}
	}
	for count := 0; ; {
		cells, err := rows.Read()
		switch {
		case errors.Is(err, io.EOF) && count > 0:
			return nil
		case errors.Is(err, io.EOF):
			return protocol.Errorf(BadCSV, "it lists no members")
		case err != nil:
			return protocol.Errorf(BadCSV, "%v", err)
		case strings.TrimSpace(strings.Join(cells, "")) == "":
			continue // a row that was cleared in the spreadsheet
		}
		count++
		line, _ := rows.FieldPos(0)
		if i := slices.Index(header, "limit"); i >= 0 && rows.Comma == ';' {
			cells[i] = strings.Replace(cells[i], ",", ".", 1)
		}
		err = take(line, func(column string) string {
			if i := slices.Index(header, column); i >= 0 {
				return strings.TrimSpace(cells[i])
			}
			return ""
		})
		if err != nil {
			return protocol.Errorf(BadCSV, "line %d: %v", line, err)
		}
	}
}

func parseMember(cell func(column string) string) (member protocol.Opening, err error) {
	if member.Name = cell("name"); member.Name == "" {
		return member, errors.New("the name is empty")
	}
	if strings.ContainsRune(member.Name, unicode.ReplacementChar) {
		return member, errors.New("a letter of the name cannot be read; save the file as CSV in UTF-8")
	}
	if member.Limit, err = protocol.ParseAmount(cell("limit")); err != nil {
		return member, err
	}
	if key := cell("recovery"); key != "" {
		if err := member.Recovery.UnmarshalText([]byte(key)); err != nil {
			return member, fmt.Errorf("the recovery key's public key: %w", err)
		}
	}
	for key := range strings.FieldsSeq(cell("devices")) {
		var device protocol.Enrolment
		if err := device.Key.UnmarshalText([]byte(key)); err != nil {
			return member, fmt.Errorf("a device's public key: %w", err)
		}
		if slices.Contains(member.Devices, device) || len(member.Devices) == protocol.MaxDevices {
			return member, fmt.Errorf("an account has up to %d devices, each with a key of its own", protocol.MaxDevices)
		}
		member.Devices = append(member.Devices, device)
	}
	// Whatever else a node would refuse is found now, while the line is known.
	alone := protocol.Order{Action: protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{member}}}
	return member, alone.Check(protocol.Hash{})
}
