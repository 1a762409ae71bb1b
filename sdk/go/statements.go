package gavel

// Finds the end of a transaction in PostgreSQL's SQL. The server would let a rollback or a failed commit end a branch,
// and each later statement would then commit by itself.

import (
	"regexp"
	"slices"
	"strings"
)

// refusedEnding stands in for such SQL, since only the server can put an error in a [sql.Row]. It fails the branch too.
const refusedEnding = "DO $$ BEGIN RAISE 'this would have had the branch ended early; return an error to roll back, " +
	"and leave the commit to Gavel' USING ERRCODE = 'GV100'; END $$"

var (
	// Comments, quoted names, strings, words, and the start of a string in dollar quotes.
	token = regexp.MustCompile(`(?s)--[^\n]*|/\*.*?\*/|"[^"]*"|e'(?:[^'\\]|\\.|'')*'|'[^']*'|\$\w*\$|\w[\w$]*|;`)
	// These match the first words of a statement.
	ending      = regexp.MustCompile(`^(rollback|abort|commit|end|prepare transaction) `)
	toSavepoint = regexp.MustCompile(`^rollback (work |transaction )?to `)
)

// harmless returns the SQL, unless one of its statements would end the transaction.
func harmless(sql string) string {
	rest := strings.ToLower(strings.TrimRight(sql, "; \n"))
	var words strings.Builder
	isInBody := false // of a routine, which has statements of its own and closes with END
	for {
		found := token.FindStringIndex(rest)
		next := ";"
		if found != nil {
			next, rest = rest[found[0]:found[1]], rest[found[1]:]
		}
		switch next[0] {
		case ';':
			statement := words.String()
			if !isInBody && ending.MatchString(statement) && !toSavepoint.MatchString(statement) {
				return refusedEnding
			}
			isInBody = (isInBody && statement != "end ") || strings.Contains(statement, " begin atomic ")
			words.Reset()
		case '$':
			_, rest, _ = strings.Cut(rest, next)
		case '-', '/':
		default:
			words.WriteString(next + " ")
		}
		if found == nil {
			return sql
		}
	}
}

// firstOf returns the first word of the first statement that would take a snapshot, or is a LOCK, if there is one.
func firstOf(sql string) string {
	rest, isFirstWord := strings.ToLower(sql), true
	for found := token.FindStringIndex(rest); found != nil; found = token.FindStringIndex(rest) {
		next := rest[found[0]:found[1]]
		rest = rest[found[1]:]
		if next[0] == '-' || next[0] == '/' {
			continue
		} else if isFirstWord && !slices.Contains([]string{";", "set", "show", "savepoint", "release"}, next) {
			return next
		}
		isFirstWord = next == ";"
	}
	return ""
}
