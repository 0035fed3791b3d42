// Package trials has only tests. They make feeds at random, and check what comes of each when it is encoded and when it is passed through.
package trials
