/**
 * What a node does for its objects and its catalog after a revival has lost some of their changes. The rest of the store knows only
 * {@link dev.driftwood.store.revival.RevivalTasks}.
 */
package dev.driftwood.store.revival;
