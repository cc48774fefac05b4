/** Deadlines, budgets, background tasks and durable files, which every part of a node uses. It knows no network. */
package dev.driftwood.base;
