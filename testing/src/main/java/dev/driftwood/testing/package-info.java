/** What the tests of every module share. It knows nothing of the product, and no node or client ships with it. */
package dev.driftwood.testing;
