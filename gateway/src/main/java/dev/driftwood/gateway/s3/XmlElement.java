package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.MissingResourceException;
import java.util.Optional;
import java.util.Set;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** A small document with nested elements, such as a bucket's configuration. {@link XmlRequest} reads the long and flat ones. */
record XmlElement(String name, String text, List<XmlElement> children) {
    /** @param schema the elements that each element may hold. One that has no entry holds only text */
    static XmlElement parse(byte[] body, String root, Map<String, Set<String>> schema) throws RequestFailure {
        try {
            XMLStreamReader xml = XmlRequest.readerOf(body);
            xml.nextTag();
            if (!XmlRequest.nameOf(xml).equals(root)) {
                throw XmlRequest.malformed("its root must be " + root);
            }
            XmlElement document = read(xml, schema);
            while (xml.hasNext()) {
                xml.next();
            }
            return document;
        } catch (XMLStreamException | MissingResourceException e) {
            throw XmlRequest.malformed("expected a " + root + ". " + e.getMessage());
        }
    }

    private static XmlElement read(XMLStreamReader xml, Map<String, Set<String>> schema)
            throws XMLStreamException, RequestFailure {
        String name = XmlRequest.nameOf(xml);
        Set<String> known = schema.get(name);
        if (known == null) {
            return new XmlElement(name, xml.getElementText(), List.of());
        }
        var children = new ArrayList<XmlElement>();
        while (xml.nextTag() == XMLStreamConstants.START_ELEMENT) {
            if (!known.contains(XmlRequest.nameOf(xml))) {
                throw ErrorCode.NOT_IMPLEMENTED.because(
                        "Driftwood does not support the element " + XmlRequest.nameOf(xml) + " in " + name + ".");
            }
            children.add(read(xml, schema));
        }
        return new XmlElement(name, "", children);
    }

    List<XmlElement> all(String child) {
        return children.stream().filter(each -> each.name.equals(child)).toList();
    }

    Optional<XmlElement> find(String child) throws RequestFailure {
        List<XmlElement> found = all(child);
        if (found.size() > 1) {
            throw XmlRequest.malformed(child + " is given twice");
        }
        return found.stream().findFirst();
    }

    XmlElement require(String child) throws RequestFailure {
        return find(child).orElseThrow(() -> XmlRequest.malformed(name + " needs " + child));
    }
}
