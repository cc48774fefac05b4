<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>driftwood-store</artifactId>

  <dependencies>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-testing</artifactId></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-cluster</artifactId></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-base</artifactId><type>test-jar</type></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-net</artifactId><type>test-jar</type></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-replication</artifactId><type>test-jar</type></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-cluster</artifactId><type>test-jar</type></dependency>
    <dependency><groupId>net.jqwik</groupId><artifactId>jqwik</artifactId></dependency>
    <dependency><groupId>org.awaitility</groupId><artifactId>awaitility</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <!-- A workflow's messages import commit.proto. -->
        <configuration><embedSourcesInClassOutputs>true</embedSourcesInClassOutputs></configuration>
      </plugin>
    </plugins>
  </build>
</project>
