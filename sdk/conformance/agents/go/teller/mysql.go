package main

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"net/url"
	"strings"

	"github.com/go-sql-driver/mysql"
)

func isMySQL(address string) bool {
	return strings.HasPrefix(address, "mysql:")
}

// openMySQL wraps the driver, to find a transfer's steps in its SQL.
func openMySQL(address string, steps steps) *sql.DB {
	parsed, config := must(url.Parse(address)), mysql.NewConfig()
	config.User, config.Addr, config.DBName = parsed.User.Username(), parsed.Host, parsed.Path[1:]
	config.InterpolateParams, config.Logger = true, &mysql.NopLogger{}
	return sql.OpenDB(connector{must(mysql.NewConnector(config)), steps})
}

type connector struct {
	driver.Connector
	steps steps
}

func (c connector) Connect(ctx context.Context) (driver.Conn, error) {
	conn, err := c.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return connection{conn, conn.(driver.QueryerContext), c.steps}, nil
}

type connection struct {
	driver.Conn
	driver.QueryerContext
	steps steps
}

func (c connection) ExecContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Result, error) {
	isMark := strings.HasPrefix(query, "CALL gavel_mark_branch")
	if strings.HasPrefix(query, "XA COMMIT") {
		c.steps.reach("before committing " + c.steps.side)
	} else if isMark {
		c.steps.beforePrepare()
	}
	result, err := c.Conn.(driver.ExecerContext).ExecContext(ctx, query, args)
	hasFailed := err != nil && (isMark || strings.HasPrefix(query, "XA END"))
	if hasFailed || strings.HasPrefix(query, "XA PREPARE") {
		c.steps.afterPrepare()
	}
	return result, err
}
