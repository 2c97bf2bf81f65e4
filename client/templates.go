package client

import (
	"context"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A TemplateList is the LangGraph owner templates of one store, gateway or saver, and the owners that it is known for.
type TemplateList = wire.TemplateList

// Templates returns the lists of LangGraph owner templates that the cluster knows, oldest first.
func (c *Client) Templates(ctx context.Context) ([]TemplateList, error) {
	return c.onTemplates(ctx, wire.ListTemplates, nil)
}

// RegisterTemplates adds a list for the owners that the client's key reaches. It is refused if a known one places something of theirs otherwise.
func (c *Client) RegisterTemplates(ctx context.Context, list TemplateList) error {
	_, err := c.onTemplates(ctx, wire.RegisterTemplates, &list)
	return err
}

// AllowTemplates adds a list whatever the others place, and returns all.
func (c *Client) AllowTemplates(ctx context.Context, list TemplateList) ([]TemplateList, error) {
	return c.onTemplates(ctx, wire.AllowTemplates, &list)
}

// ForgetTemplates drops a list, and returns the others. It moves no item, and stops no store that is running.
func (c *Client) ForgetTemplates(ctx context.Context, list TemplateList) ([]TemplateList, error) {
	return c.onTemplates(ctx, wire.ForgetTemplates, &list)
}

func (c *Client) onTemplates(ctx context.Context, verb wire.Verb, list *TemplateList) ([]TemplateList, error) {
	if err := c.NeedStoreFloor(ctx, memory.KnownTemplates); err != nil { // an older leader would log even the verb that only reads
		return nil, err
	}
	reply, err := c.control(ctx, wire.Call{Verb: verb, Templates: list})
	return append([]TemplateList{}, reply.Templates...), err
}
