/**
 * Rendition URLs: from a query, a preset or imgproxy's options to a function's arguments, and from a rendition to a response
 * that a CDN can cache. It does not know where renditions are computed or kept.
 */
package dev.driftwood.gateway.render;
