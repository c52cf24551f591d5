package writeapi

import (
	"context"
	"net/http"
)

// A Route is a part of the API that another package serves, with the same answers and errors as the rest.
type Route struct {
	Pattern string
	Guarded bool // it needs the right to give orders
	// Handle returns bytes to be sent as they are, or anything else to be sent as JSON. A [*Refusal] chooses the status.
	Handle func(*http.Request) (any, error)
}

// Get decodes the JSON at a [Route] into result.
func (c *Client) Get(ctx context.Context, path string, result any) error {
	return c.call(ctx, request{method: "GET", path: path}, result)
}

// Post sends a body to a [Route]. That must be safe to repeat.
func (c *Client) Post(ctx context.Context, path string, body []byte) error {
	return c.call(ctx, request{method: "POST", path: path, body: body}, nil)
}
