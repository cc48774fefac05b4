/** Lets functions read their settings and ask the services that they were granted. It never sees a secret's value, and speaks no HTTP. */
package dev.driftwood.invocation.outside;
