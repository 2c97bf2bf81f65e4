package transfer

import (
	"slices"
	"strings"
	"testing"
)

func TestAListOfOwnersIsReadAsSavedOrRefused(t *testing.T) {
	for text, want := range map[string][]string{
		"ana\n\"\"\nbo b\nzoë":                         {"ana", "bo b", "zoë"},
		"\uFEFFana\r\n \r\n\uFEFFauth0|7\r\n":          {"ana", "auth0|7"},
		"\xff\xfea\x00\r\x00\n\x00\xeb\x00":            {"a", "ë"},
		"\"#ops\"\nbo#7\nuser1\nida\n--x\nhttps://a/b": {"#ops", "bo#7", "user1", "ida", "--x", "https://a/b"},
		"o'neil\n-7\n1.05\n\"'bo'\"":                   {"o'neil", "-7", "1.05", "'bo'"},
		"\xfe\xff\x00a\x00\n":                          {"a"},
		`"Lee, ""Al"" "` + "\n" + `"CORP\tom"`:         {`Lee, "Al" `, `CORP\tom`},
	} {
		if got, err := ReadOwners(strings.NewReader(text)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gives %q and %v", text, got, err)
		}
	}
	for text, want := range map[string]string{
		"zo\xeb": "not UTF-8", "b\x00o\x00": "byte order mark", "bo\rcy": "carriage return",
		"bo\u2003": "white space", "\u200bbo": "white space", "bo\u00a0": "white space",
		"bo,7": "columns", "bo;7": "columns", "bo\t7": "columns", `["bo"]`: "JSON", `"bo",7`: "column", `"bo`: "quotes",
		"owner": "title", `"user_id"`: "title", "Customer ID": "title", "userId": "title", "E-Mail": "title", "id": "title", "names": "title",
		"# DSAR 7": "comment", "#bo": "comment", "// bo": "comment", "-- bo": "comment", "-------": "comment", "(3 rows)": "comment",
		"bo # asked twice": "comment", "bo // DSAR 7": "comment",
		"'bo'": "marks", "“bo”": "marks", "`bo`": "marks", "```csv": "marks", "- bo": "marks", "2. bo": "marks", "| bo |": "marks", "123.0": "marks", "1.23457e+17": "rounded",
		"1.23457E+17": "rounded", "\x1b[32mbo": "control", strings.Repeat("b", 5000): "limit", strings.Repeat("b", 1<<17): "too long",
	} {
		got, err := ReadOwners(strings.NewReader("ana\n" + text + "\ndi\n"))
		if got != nil || err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q gives %q and %v", text, got, err)
		}
	}
}

func TestAFirstLineThatIsUnlikeTheRestMayBeATitle(t *testing.T) {
	for text, refused := range map[string]bool{
		"client_id\nana": true, "patientNumber\n7": true, `"Person ID"` + "\n\"bo\"": true, "login\nana\nbo": true,
		"Kunde\n1001\n1002": true, "to be erased\na@x.org\nb@x.org": true, "?column?\nacme:ana\nacme:bo": true, "顧客\nu1\nu2": true,
		"u1\nKunde\nu2": false, "ana\nbo\nu7": false, "david\nastrid": false, "ana_id\nbo_id": false, "ana": false,
	} {
		got, err := ReadOwners(strings.NewReader("\n" + text))
		if refused != (err != nil) || refused && (got != nil || !strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), "title")) {
			t.Errorf("%q gives %q and %v", text, got, err)
		}
	}
}
