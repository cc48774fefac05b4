/**
 * The Java client: invoking with safe resends, waiting for outcomes, signing rendition URLs, and single
 * requests to one node. It knows only the HTTP
 * API, and must not depend on any other module. Objects are stored and fetched with any S3 client.
 */
package dev.driftwood.client;
